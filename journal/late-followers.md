# A late follower gets the deletion from its own copy

## The problem
A follower that paused for 30 seconds during an erasure got 410, and kept the person until somebody exported again. The deletion's rows quote the person, so
[they cannot outlast the purge](erasure-and-followers.md#no-purge-without-a-wait).

## The options
The plan was to keep keyed hashes of the deleted rows, behind a right of their own, since they confirm a guess. Counting the rows ended that plan before any code was written.

| option | what it covers | what it costs |
|---|---|---|
| Hashes of deleted rows, in the catalog's steps | Steps of up to 20,000 rows. One real patient has 149,000 asserted triples, and a night 15 million deletions. So neither is covered, and a follower that sleeps through either still gets 410. | A new right. Each disk can confirm a guess at any erased *triple*, such as a diagnosis, and not only at a name. |
| The same hashes in files | Any step, for seven days. | Before each purge, all kept large steps must be read and hashed, and their additions kept as text unless a later step deleted them. Those files need copies, repair and expiry. Every purge pays that, even if no follower is late. |
| Hashes of the erased terms, which the filter has | The person, but no other change, so the copy is still not exact. It misses a plain deletion and its purge. | A new right. |
| The follower sends sums of buckets, and gets the rows of those that differ | Everything. | Two scans of the closure in place of one. It saves the network only while few buckets differ: a million changed rows among 16 million buckets send 6% of the closure, and one night sends all of it. |
| **The command matches hashes of the copy against hashes of an export** | Everything: any size of step, any number of purges, and each other cause of a 410. | One export, paid only by a follower that is late. |

Each option with hashes has the follower read its whole copy, since a hash cannot be looked up in its index. So the stored hashes would save the cluster's half of the work, and not its order.
The last option was built. The cluster keeps nothing, so promise 6 is as it was, no right is needed, and it does not depend on how a purge makes its version.

## Which copy
- **The command could keep a copy itself.** That copy would have the person too, and must be rewritten at each deletion. After a crash between it and the follower, the two would differ unnoticed. So the follower names its own.
- **A running follower's file may lag** behind the transactions that are in its pipe. A person who came in one of those would be in neither side of the comparison, and stay. So the command keeps a sum of hashes: the file's at the start, plus and minus each row that it has printed. It compares only a file with that sum, and waits a minute for it.
- **Lines are parsed, not taken as bytes.** With bytes, a copy that has one triple in two spellings would lose it: one spelling matches, and the other is deleted.

The grace and the stand-ins stay. They serve followers that are up to date, and those that only read RDF Patch over HTTP, at no export.
