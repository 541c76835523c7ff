# A purge cut off followers that were up to date

**Found by** the review of 0.4, and the tests of its fixes. A follower that gets 410 keeps an erased person until it exports again.

**Showed** as a 410 in each of these cases:
- an addition came during a purge under `.srl` rules;
- the rules were changed during a purge;
- a batch came after the purge was accepted, went into the version before the purge's, and was withdrawn;
- the run that was to publish a waiting deletion first was cancelled, or failed;
- the follower polled, or took over 2 seconds to read the deletion.

**Cause.** A follower goes on only if it has read the version before the purge, and the purge's version has nothing but additions. Neither was enforced.
Patches were held back, but nothing else was, and followers got a fixed pause.

**Fix.** Both are now enforced.
- Rules and withdrawals of published batches wait for the purge, as patches do (`check_no_purge`). If the run before it ends without the version that followers need, the purge ends too, and says so.
  The catalog itself now decides whether that run is needed. Before, the node did, and missed a deletion that came at the same moment.
- Each node notes its requests for changes (`node/followers`). From those of all nodes the purge learns how far the followers have read, and at what pace. It waits for those that are behind and not overdue.
- `.srl` rules now get a [stand-in](../erasure-and-followers.md) too, if anybody follows and all additions are later than the purge. It keeps a conclusion that such an addition takes away, as it would if the addition had come a moment after the purge.

An independent test of the first fix found four faults, which are mended:
- Additions from before the purge got a stand-in too, so what an opt-out had taken away was still served.
- A request with `wait` and without `since` no longer counted.
- A node that paused or restarted during the wait took its followers with it. The leader now keeps each process's last answer.
- A cap of a minute for each request gave up slow pollers early.

**Not chosen.**

| option | why not |
|---|---|
| Repeat a cancelled run | It would have a higher number than the purge that follows it, and the reports go by that order. It also overrules whoever cancelled. |
| Publish waiting deletions first on every cluster | A large deletion would cost two rebuilds where nobody follows. |
| Let each node judge its own followers | Built first. A client that asks the nodes by turns looks slow to each, and is never seen to leave. With three nodes and pauses of at most 7 s, three purges took 54, 93 and over 120 s. |
| Wait for everybody who has asked for changes | One `tessera diff` by a curator would hold up an erasure for ten minutes. |

**What cannot be mended.** A follower that asks only after the purge cannot be given a deletion from before it. Two clusters that differ only in the erased triple must keep the same files, and would have to send different patches.
Such a follower now [gets the deletion from its own copy](../late-followers.md).

The guess at who follows, and at what pace, was later [replaced by a fixed grace](purge-cuts-off-slower-of-two-pollers.md), with its tests.

**Tests.** `nothing_is_taken_from_the_version_before_a_purge` and `a_purge_ends_with_a_run_that_was_to_publish_a_deletion_for_followers`.

**Cost.** Changes of rules and those withdrawals get 503 during a purge.
