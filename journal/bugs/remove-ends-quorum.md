# Removing a live voter left no quorum

**How it showed.** `consensus-remove-ends-quorum`: with one of three dead, removing a live one succeeded, and the cluster never answered again.

**Cause.** Nothing asked whether the remaining voters were up.

**Fix.** The leader refuses to write the removal of a voter unless most of those that would vote afterwards are up and answer it (`policy::keeps_quorum_without`).
It judges one removal at a time. The refusal is a 503 that says what to do, since a voter may only be restarting.

A removal was also acknowledged while Raft still counted the node's vote. Stopping it at once, as the runbook says, left one of two voters, and only `admin recover`
helped. The leader now answers only when the change of voters is complete.

If that took over 5 s, or the answer was lost, the retry got 404 at once: the command failed although the node was removed, and a caller who took the 404 for "done" could still end
the quorum. Now the 404 also waits for the change of voters, and the command succeeds if the node that it had found is gone.

**Tests.** `a_live_voter_is_not_removed_if_the_rest_would_have_no_quorum` (membership), `a_voter_can_be_stopped_as_soon_as_it_has_been_removed` and
`a_repeated_removal_finds_no_such_node_only_once_it_has_lost_its_vote` (consensus), `a_removal_succeeds_although_its_answer_was_lost` (membership).

**Cost.** Removing a voter takes about 0.1 s longer. While the voters cannot be changed, the answer is 503. As with any removal that has to wait, the node stays draining until that is called off.
