# A confined writer can tell that a hidden alias is blocked

**Found by** the review of 0.4. **Shown by** `access-confined-writer-finds-hidden-alias`: the same write got 400 or 201, by what a hidden graph had linked.

**Cause.** `erase --block` blocks every alias for every writer.

**Fix.** None is possible while both promises stand. The write is either saved, and the erased person is back under an alias, or it is not, which the writer can
read. In the twin cluster it must be saved. Keeping the person out was put first.

**Test.** `known_issues/access-confined-writer-finds-hidden-alias.py`, which is expected to fail.
