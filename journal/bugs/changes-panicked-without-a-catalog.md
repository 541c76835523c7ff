# A request for changes panicked on a node that had no catalog yet

**Found by** `without_quorum::a_node_that_cannot_hear_of_a_revocation_does_nothing_for_the_token`, whose connection was closed without an answer. That is also its test.

**Cause.** To tell whether the request was a follower's, the node asked its own copy of the catalog for the latest version. After a restart without a quorum, there is none.

**Fix.** It reads the leader's catalog, and so answers 503. That is one more read for a request that names its version and does not wait.
