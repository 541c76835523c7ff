# A reader without a name was shown a writer's batches

**Found by** checking what the review of 0.4 listed about tokens without `--name`.

**Cause.** Their holder went by their datasets and graphs, and not by their role. So a portal's token knew the ids and senders' addresses of the batches that its dataset's writer had sent.

**Fix.** A reader's token gets a holder of its own. Tokens that were made before keep theirs until they expire.

**What remains.** Writers with the same rights [still share their batches](../limits-of-erasing-and-confinement.md#tokens). That gives none of them a triple beyond its rights: the content of a batch needs the rights to read and to write all its graphs.
A provider's users share nothing, since each has a name. Their grants add up for reading and for writing apart, so a grant to read everything opens no graph to writes.

**Test.** It went with those names, when [writers came to need their own](access-unnamed-writers-share-batches.md).

**Cost.** None.
