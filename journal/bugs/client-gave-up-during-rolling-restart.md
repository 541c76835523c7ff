# A rolling restart made waiting commands give up

**Found by** an independent test of the clients, with `client-gives-up-during-rolling-restart`.

**Cause.** A node that is told to stop gave its requests three seconds, and then broke their connections. A client counts that as a death, so that a request which kills nodes is not carried to all of them.
It turned to the next node, which the operator restarted next, and gave up at the second.

**Fix.** After those three seconds, a request with no answer gets a 503. That helps every client, where a guess in ours would have helped only the command.

**Cost.** A node whose answers are still being sent takes four seconds to stop, and not three.

**Test.** `a_request_that_outlasts_a_stop_is_told_to_try_again`.
