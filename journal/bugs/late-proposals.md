# A change that had been given up took effect after a later one

**How it showed.** `input-late-purge-runs-again`, `input-late-rules-undo-newer-rules`, `operations-late-settings-undo-newer`: a node that was cut
off from the leader answered 503, the client succeeded elsewhere and went on, and then the kernel delivered the old proposal. Replacements and
updates without a batch id were open to the same. The client's request can be late too. A node that woke from a pause carried out one whose client had
long hung up, in 12 tries of 20. And after a cut between them, the client's own kernel went on sending a request that had been given up.

**Cause.** The leader wrote whatever arrived, whenever it arrived.

**Fix.**
- `consensus/turns`. A command that is not safe to apply late first takes a numbered turn from the leader. The leader writes it only in that term, and
  only if no later turn has overtaken it. A retry begins after the first try was given up, so its turn is later: the first try is in the log before it, or never.
  `Ordering::of` has no wildcard, so each new command must be placed. Besides all that clients ask for, it covers joining, and what a node says of its copies.
  A sender that is overtaken and still waits gets a reserved turn, so a slow link does not starve.
- With the turn in hand, the node asks the kernel whether the client has hung up (`http/socket`).
- On Linux, the client's kernel stops sending an operator's request before the client turns to another node.

A deadline would have needed clocks that agree, and a retry can be quicker than any deadline. A condition on the catalog's revision would have changed the stored
format, and starved under load.

No node can tell that a request is old if another client's kernel or a proxy delivers it late, on a connection that is still open. A batch id or `If-Match` guards writes against that,
and [a turn of its own](proxy-delivers-late.md) an operator's request.

**Tests.** `a_proposal_that_was_given_up_is_not_applied_after_a_later_one` and `a_proposal_that_is_overtaken_while_its_sender_waits_is_applied` (consensus), those in
`turns.rs`, and `a_node_that_wakes_does_not_carry_out_a_purge_whose_client_has_left` (storage). `the_kernel_gives_up_an_operators_request_that_it_cannot_deliver` (client) shows the socket option.

**Two bugs of the fix, found in review.**
- Each reserved turn whose sender had left held the line for 2 s of its own. When 100 clients hung up at once, no write got through for over 40 s. The 2 s now count from
  when the turn was asked for, so nobody waits longer for one. Test: `the_reserved_turns_of_senders_that_have_left_do_not_add_up`.
- The socket option also cut off the batches of a restore whenever a node kept one waiting for 5 s. They are uploads, and are now sent as such.
  Test: `a_node_may_keep_the_batch_of_a_restore_waiting` (client).

**Cost.** One more call to the leader for each such command, with no disk write. If senders leave with reserved turns, clients' changes wait 2 s. The
wire format changes; nothing stored does.
