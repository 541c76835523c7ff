# A blank node's label counts hidden records

**Found by** the review of 0.4. **Shown by** `access-confined-token-counts-hidden-records`: the label of the one public node ended in the number of hidden ones
before it.

**Cause.** Nodes without a label are numbered through their whole file.

**Fix.** None yet. See [the limits that stay](../limits-of-erasing-and-confinement.md).

**Test.** `known_issues/access-confined-token-counts-hidden-records.py`, which is expected to fail.
