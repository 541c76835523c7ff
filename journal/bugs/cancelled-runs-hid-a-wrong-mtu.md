# Cancelled runs hid a wrong MTU

**How it showed.** One node of four received no large packet. A client that cancelled each run after 8 s never got a version.

**Cause.** A member tries its links with a large packet 4 to 6 s into a round, and gives that 12 s. The try ended with its attempt, and left no suspicion.

**Options.** A shorter limit would blame links that are merely full. To try all links all the time would cost every idle cluster the square of its nodes.

**Fix.** The try outlives its attempt. For 30 s after it has stalled, a round that hangs for a second tries that link again, and gives it 2 s. So a link that has been mended is not blamed.
Runs that are cancelled within 6 s begin no such try. We take that for a client that does not want its run.

**Test.** The fault scenario `wrong-mtu-cancelled`.
