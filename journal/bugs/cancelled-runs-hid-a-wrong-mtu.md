# Cancelled runs hid a wrong MTU

**How it showed.** One node of four received no large packet. A client that cancelled each run after 8 s never got a version.

**Cause.** A member tries its links with a large packet 4 to 6 s into a round, and gives that 12 s. The try ended with its attempt, and left no suspicion.

**Options.** A shorter limit would blame links that are merely full. To try all links all the time would cost every idle cluster the square of its nodes.

**Fix.** The try outlives its attempt. For 30 s after it has stalled, a round that hangs for a second tries that link again, and gives it 2 s. So a link that has been mended is not blamed.
Runs that are cancelled within 6 s begin no such try. We take that for a client that does not want its run.

**Test.** The fault scenario `wrong-mtu-cancelled`.

## Runs that are cancelled sooner
The review of 0.4 cancelled each run after 3 s (`run-cancelled-early-never-avoids-wrong-mtu`). The try now begins once a round has taken a second, and an attempt tries a suspected link as it starts.
That costs 16 calls of 10 kB every 2 s in rounds of 1 to 4 s. Runs that are cancelled within 2 s still hide the link.

## Runs that are cancelled within 2 s
An attempt now also begins the try as it starts, at most once in 12 s. The second try outlives its attempt too, and a link that has failed both gets only 250 ms from then on. That costs a member 16 calls of 10 kB in 12 s while runs come.
To blame such a link without any try would also serve runs that are cancelled within 250 ms, but would leave out a node whose link has just been mended.
Test: the fault scenario `wrong-mtu-cancelled-soon`.
