# An erased person came back by a key that only a dump had given

**Found by** an independent test of [the new filter](../whose-a-node-is.md).

**How it showed.** The ward changed an erased patient's health number. Another source then had that number under a new IRI, and was published.

**Cause.** Only `erase` recorded keys, and the filter knew only the properties that an erased person had had.

**Fix.** The first one refused only the release that gave the key to both, since a mistyped number that was recorded would have taken another patient's blank node unasked.
Now a release [records the key](../judging-rows-as-they-hold.md#keys), as it does a new record, and such a key takes nobody by itself. The properties come from the latest version.

**Test.** `a_key_that_only_a_release_has_shown_takes_nobody_until_an_admin_says_so` in `cli/tests/runs/erase_since.rs`, and the random hospitals.
