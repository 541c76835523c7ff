# What a read error means

**The problem.** A review of 0.6 failed reads with EIO, for seconds or for good, and each caller drew its own conclusion. Runs, merges, the identity and the archive never took it for damage, and so tried the same sector for ever.
The code that looks for stray sectors after a purge took it for wrong bytes, and deleted the file, since "a segment can be computed again". That has been untrue since tags outlive purges.

**The decision.** `disk::Fault` has the four meanings: passing, missing, unreadable and wrong. An unreadable file does not count as a copy, so repair replaces it. But it may be sound, so nothing deletes it while a tag may need it.

| for an unreadable segment after a purge | |
|---|---|
| Delete it, as before | Three seconds of errors on shared storage take every copy. |
| Keep every segment until it is replaced, like a chunk | On one node a bad sector would hold up the purge for ever, although a run can make that segment again. |
| Keep it if nobody has written to it, by its times | That is enough after the purge, but not while the purge itself reads all files. |
| **Keep it if a tag has it** | Chosen. The purge waits for another copy, for the file to read again, or for an operator to delete the tag. |

A tag's segment with wrong bytes still goes. It cannot come back, and its wrong sectors may hold what was erased.

**What it costs.** A purge fails, or waits, while a tag is unreadable. Before, it ended and the tag was gone. A read error in a run now costs one more reading of that segment.

**Not done.** The catalog still cannot tell a chunk that is set aside from one that is gone, so a passing fault on all its holders gives 410 for up to a minute. That needs a third state of a holder.
