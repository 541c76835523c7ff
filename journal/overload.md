# Twice as many reads as the nodes can answer

**Not mended.** The targets are that 85% of the capacity is answered with a 99th percentile under 0.3 s, and that a night takes three times as long.

## What happens
`benchmarks.failures --scene overload --triples 4M` had never ended. On a quiet machine of 32 cores the reason showed: **the night's upload does not get through.** It takes about a second without the overload.
In three turns of three it was still under way after a minute. So the overload stops the main job, and not just slows it.

Parsing and reasoning run at a niceness of 10. That gives them a tenth of a core against one busy thread, but a node of one core admits dozens of look-ups, each with a thread and a sandbox. We take that to be the cause. No profile was taken.

## What was tried
Commit 439fe1a0 keeps the queue of look-ups to 100 ms once 64 have left it in a row with others behind them. A queue that a stall or a burst has made keeps its 2 s, so a paused leader still refuses no read.
The upload was stuck in two turns of three, and in the third the command gave up, since the node had not answered it for 10 s. The scene gives no figures until the night ends, so what the change does for the reads is unknown. It was taken out.

## What to try next
A short queue leaves the core as busy as before. Look-ups must leave some of it idle, since a thread cannot take back a higher priority.

1. While the queue stands and the node has an upload or an attempt, admit nothing for 10 ms in every 30. That gives up a third of the reads during a night, so the two targets cannot both hold then.
2. Admit fewer at once. The thread that accepts and refuses requests competes with them too, so the real queue may be in front of the gate.
3. Have the scene end the overload after its limit during the upload too, and report the reads apart from the night.
