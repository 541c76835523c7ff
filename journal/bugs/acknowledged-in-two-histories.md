# A change was acknowledged with its record on only two machines

**How it showed.** `storage-acknowledged-in-two-histories`: one node of three could not write its history file. A batch got 201 and a withdrawal 202, and a salvage
from that node succeeded without either.

**Cause.** `confirm_history` was content with most of the machines that were up.

**Fix.** It needs as many machines as a batch has copies, and otherwise answers 503 and says how many it has.
A batch's retry is answered without them if a node that is up remembers that it, or a later one, was confirmed.
Only a purge is still accepted with fewer. Its 202 merely names a run, which waits for the machines, and which its client must be able to cancel.

**Tests.** `a_change_is_not_acknowledged_while_only_two_machines_can_write_their_history_files` (storage).
The cluster tests of `consensus` save empty batches while a node of three is away, and took the acknowledgement for granted. Their `save` now also takes the
503 that says that every machine that is up has the record, and they go on to demand that this batch is never lost.
`only_an_operator_goes_on_without_the_voters` had one machine of three acknowledge a withdrawal. It now demands the 503, and that the withdrawal lasts.

**Cost.** Availability. While one machine of three is down or cannot write, withdrawals and changes of rules get 503, as batches always did. They are
committed all the same, so a withdrawal takes effect, and its retry is acknowledged once the machine is back or the number of copies is lowered.
