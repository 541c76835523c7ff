# A purge waited for ever for the holders of a tag

Two of five nodes were cut off during an erasure. The purge could rebuild its own closure, but not a tag's, so it tried to clean that again and again.
No other version is published during a purge, so the latest was not computed again either, and a majority answered 503 until the two returned.

To go on without the tag would lose a cited version to a network split. So the purge now fails once those holders count as gone, which is also when the latest version is computed again.
A new purge gets 503 meanwhile, and no longer 409: the nodes may return. The message says how to give the tag up.
