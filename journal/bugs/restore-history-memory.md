# A restore's history took a node past its memory

**Shown by** `security-restore-history-memory`. **Cause:** only the length of the text was bounded, at half of `--memory`. Short strings take twelve times their text
once parsed, and each record is then held some six times on its way into the catalog. Each of several requests had that much.

**Fix.** All histories on a node have the share for reasoning together (`http/history_room`). The text is weighed by its strings, objects and arrays before the parser sees it,
and the records are weighed again before they are proposed. What cannot fit gets 413, and what does not fit beside a run or another history gets 503.

**Test.** `large::a_history_that_would_not_fit_is_refused`. By hand, eleven shapes of history took a node of 512 MiB to at most 222 MiB.

**Cost.** A restore needs about 5 KiB of that share for each batch and its version, so a million updates need nodes of about 7 GiB. A smaller node refuses the backup, where it used to take more than it was given.
A restore with a long history that is repeated during a run gets 503 until the run ends.

## On the other nodes
Only the node that received a history weighed it, but every member holds its records. Sent to a node of 4 GiB, 100,000 batches took one of 256 MiB to 274 MiB.
For records of over 16 MiB that node now asks each member for its share, and gives 413 with the name of one that is too small.
Test: `large::a_history_that_would_not_fit_on_another_node_is_refused`.
Cost: a new call between nodes. Such a restore waits up to 10 s for a silent member, and gets 503 if that still counts as up. A member that is not running cannot be asked.
