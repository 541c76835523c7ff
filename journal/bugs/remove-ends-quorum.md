# Removing a live voter left no quorum

**How it showed.** `consensus-remove-ends-quorum`: with one of three dead, removing a live one succeeded, and the cluster never answered again.

**Cause.** Nothing asked whether the remaining voters were up.

**Fix.** The leader refuses to write the removal of a voter unless most of those that would vote afterwards are up and answer it (`policy::keeps_quorum_without`).
It judges one removal at a time. The refusal is a 503 that says what to do, since a voter may only be restarting.

A removal was also acknowledged while Raft still counted the node's vote. Stopping it at once, as the runbook says, left one of two voters, and only `admin recover`
helped. The leader now answers only when the change of voters is complete.

**Tests.** `a_live_voter_is_not_removed_if_the_rest_would_have_no_quorum` (membership), `a_voter_can_be_stopped_as_soon_as_it_has_been_removed` (consensus).

**Cost.** Removing a voter takes about 0.1 s longer. If the voters cannot be changed within 5 s, the answer is 503, and a retry finds no such node. As with any removal that has to wait, the node stays draining until that is called off.
