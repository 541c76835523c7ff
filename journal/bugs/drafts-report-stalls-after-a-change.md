# Reports stall after a draft's closure is dropped

**Found by** the review of 0.4. **Shown by** `drafts-report-stalls-after-a-change`: no report for 30 s on an idle cluster.

**Cause.** The one task that makes reports went on asking for the dropped closure.

**Fix.** It stops when the catalog drops either closure.

**Test.** None in the repository: it is a race that about one draft in twenty meets. The script passed with its 80 drafts.
