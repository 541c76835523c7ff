# A change was acknowledged with its record on only two machines

**How it showed.** `storage-acknowledged-in-two-histories`: one node of three could not write its history file. A batch got 201 and a withdrawal 202, and a salvage
from that node succeeded without either.

**Cause.** `confirm_history` was content with most of the machines that were up.

**Fix.** It needs as many machines as a batch has copies, and otherwise answers 503 and says how many it has.
A batch's retry is answered without them if a node that is up remembers that it, or a later one, was confirmed. Two machines know that before the 201.
They forget it when they restart, and a recovery or a restore voids it, since those give the same numbers to other batches.
An update with a `WHERE` and a repeated `tessera ingest` took any batch on record for acknowledged, even just after its 503. They now wait as a retry does,
`ingest` by `GET /batches/{id}?confirmed=true`.
Only a purge is still accepted with fewer. Its 202 merely names a run, which waits for the machines, and which its client must be able to cancel.
It confirms nothing as saved: only the run's `published` says that anything is erased, and by then every node that is up has written the record, if it can.
So a purge that is lost before that is, like a lost request for a run, no lost history. Its run is unknown, and `tessera admin purge` fails.

**Tests.** `a_change_is_not_acknowledged_while_only_two_machines_can_write_their_history_files` and the three after it (storage).
`a_confirmation_says_nothing_of_batches_that_a_restore_has_numbered` (consensus).
The cluster tests of `consensus` save empty batches while a node of three is away, and took the acknowledgement for granted. Their `save` now also takes the
503 that says that every machine that is up has the record, and they go on to demand that this batch is never lost.
`only_an_operator_goes_on_without_the_voters` had one machine of three acknowledge a withdrawal. It now demands the 503, and that the withdrawal lasts.

**Cost.** Availability. While one machine of three is down or cannot write, withdrawals and changes of rules get 503, as batches always did. They are
committed all the same, so a withdrawal takes effect, and its retry is acknowledged once the machine is back or the number of copies is lowered.
The same goes for a batch's retry if no node that is up remembers it, as after a full restart. That is a delay and no other answer: the 503 has `Retry-After`,
`GET /batches/{id}` gives the acknowledgement meanwhile, and other content still gets 409. Each acknowledgement takes one more call between nodes.
