# The gap in updates when a node fails

## The problem
With six nodes under load, no update became visible for up to 6.5 s when one node was paused, and for 3.2 s in a rolling restart. The logs gave three parts:
2 s for an election, 3 s until a silent node is called down (the two overlap), and then the run, which starts new processes, copies the node's segments and does whatever has piled up.

## What was done
- **The election** begins when the leader's lease ends, after 0.8 s. openraft waits for the lease and then for a timeout, and its lease *is* the longest timeout. Making both tiny would also shorten the time
  that a vote may take, which slow links need. So voters call the first round themselves, and only the lease went from 1.2 to 0.8 s. That is affordable since [an election ends no attempt](taking-over.md).
- **A silent node is called down after one to three seconds** (`catalog/policy/patience`). A flat second would throw away a round of ten minutes, or copy gigabytes, for a short pause. So it is renting skis again:
  the others wait for as long as the run has lasted plus the time that the copies would take. The rate of 300 MB/s for those is a guess.
  Treating the node as merely *slow* was the other way. But uploads, roll calls and copies all wait until it is *down*, and each would have needed a second rule.
- **SIGTERM** hands the lead over while the last requests are answered, and then has the node called down.
- **The client** leaves a silent node after 0.7 s, if another answers eight times as quickly. It waits as long as the request has lasted, so a long upload is not given up for a hiccup.
- **A lossy link is found by the kernel's count of retransmissions.** With 2% loss at the leader, it sent 2.7% of its segments again, and the others 0.7 to 0.9%. For a follower that was 2.4%, against 0.1 to 0.3%.
  The tail of the echoes was the first idea, but at one echo a second it would take minutes to tell a node from those who merely call it.

## What failed
The first judge of loss looked at the last four seconds. When the leader was cut off, everybody sent it the same packets again and again, and an attempt was ended for a healthy node. Under real loss, too, it first named the wrong node.
Now nothing is measured while any node is not up, and two windows in a row must agree. So **a cluster that lists a dead member notices no loss.**

## Figures
Six nodes and the load shared three cores of a crowded machine: 3 million triples, 300 look-ups and 10 updates a second, and a night sent just before each fault. One run each.
**Nothing here has been timed at peak traffic on a quiet machine.** The longest gaps, in seconds:

| fault | saves: before | after | visible updates: before | after |
|---|--:|--:|--:|--:|
| none, so the night alone | 0.4 | 0.4 | 1.5 | 1.2 |
| follower killed | 0.5 | 0.4 | 1.7 | 1.8 |
| leader killed (shows the election by itself) | 2.0 | 1.0 | 4.1 | 3.0 |
| follower paused (shows the patience by itself) | 0.6 | 0.4 | 5.1 | 2.6 |
| leader paused | 3.3 | 1.0 | 5.3 | 3.3 |

After a failure of the leader, the next attempt now begins 1.2 to 1.5 s into the run. The rest is the night, and about 0.3 s for new processes and their tables. The aim was 2.5 s in all, which these runs miss.
In eight scenarios of the fault suite a failure was noticed after 1.1 s (median of 5), and in eight others before the change after 3.1 s.

In a rolling restart the lead passed on in 17 to 77 ms, and the next attempt began 0.1 to 0.5 s after the signal. The gap was still 2.7 s, but by then the machine was so overloaded that the median update took 1.5 s.
The aim of 0.5 s has not been shown.

## Left
The next version waits until the stopped node's partitions have two copies again. With much data that takes far longer than the restart. Either the heirs should copy before the node stops, or the run should wait for the node to return.
