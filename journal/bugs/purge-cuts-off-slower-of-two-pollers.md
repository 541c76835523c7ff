# A purge cut off the slower of two pollers

**Found by** an independent test of the fixes to purges. Of two services under one name, the one that polled every 20 s got 410 if the other polled twice a second.
So did a poller whose node had restarted. And any reader could hold a purge up for ten minutes.

**Cause.** The purge guessed from each node's memory of requests who followed, how far they had read and at what pace. [Requests do not tell that](../erasure-and-followers.md#no-purge-without-a-wait).

**Fix** (`catalog/followers`). The guess is gone. The catalog has one time, until which the changes count as followed. A version that is published before then gets a fixed grace of 30 seconds.
A purge begins its rebuild when the latest version is that old. No later request lengthens that.

At first only those who polled `latest` earned 30 seconds, and all others 5. An independent test then cut off a loop of `tessera diff --since`, and a follower that paused between its waits. So all get the same.

**Tests.** `a_purge_leaves_a_poller_time_for_a_waiting_deletion_whoever_else_has_read_it` and one that [a later fix](purge-grace-passed-unseen.md) replaced.

**Cost.** One command a minute while anybody follows, for which that request waits up to half a second. With a follower, a purge right after a version always waits 30 s.
A lone follower that is slower than the grace and the rebuild together is no longer waited for, and needs a longer grace or `--no-purge`, as in 0.4. The test kit sets 5 seconds. The fault scenario `purge-crashes` takes 297 s in a test build; it took 183 s with no wait, and once 597 s with the guess.
