# Live writes wait for the whole run of a draft with over 64 updates

**Found by** the author of [the fix for fewer](drafts-writes-wait-for-a-whole-run.md).

**How it showed.** Once a write had overtaken such a draft, later ones waited, or got 503, until it had been run again.

**Cause.** Each update is tried on the closure of the changes before it, and at most 64 closures are kept. With more updates, none was.

**An attempt, which we undid.** It kept the 64 closures that follow the most triples. Each other one was made from the one before it, and dropped when the next was opened. The last try then loaded no file again.
But an independent test found it worse. Each try still took a small run for each update, so writes waited 6 to 17 s in place of 2 to 6, and the publication took 43 to 96 s in place of 5 to 13.
And a publication that reached two nodes never ended, as each dropped the other's closure.

**What might work.** A later try should skip the updates that the live changes since cannot reach. That needs a bound on what those changes imply together with the draft's.

**Still open.** `known_issues/drafts-writes-wait-for-update.py` shows it.
