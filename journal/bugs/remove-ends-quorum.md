# Removing a live voter left no quorum

**How it showed.** `consensus-remove-ends-quorum`: with one of three dead, removing a live one succeeded, and the cluster never answered again.

**Cause.** Nothing asked whether the remaining voters were up.

**Fix.** The leader refuses to write the removal of a voter unless most of those that would vote afterwards are up and answer it (`policy::keeps_quorum_without`).
It judges one removal at a time. The refusal is a 503 that says what to do, since a voter may only be restarting.

**Test.** `a_live_voter_is_not_removed_if_the_rest_would_have_no_quorum` (membership).

**Cost.** None. As with any removal that has to wait, the node stays draining until that is called off.
