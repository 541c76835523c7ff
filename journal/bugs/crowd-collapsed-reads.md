# A crowd made a healthy node say that no leader answers

**Found by** the review of 0.4: `load-crowd-collapses-reads`. [An earlier try](../leaderless-reads.md) had failed.

**How it showed.** With 1,000 connections and no fault, the leader itself answered "no leader answers", and good answers fell to a third of their peak.

**Cause.** The callers of a `SharedRead` fetched its result one by one through a fair mutex. Each hand-over took a lap of the busy runtime, so the queue moved by one caller a lap, and runs and `/status` stood in it too.
The earlier try gave out the result at once, but left the start of the next read to that mutex, and so to whichever caller the runtime got to.

**Fix.** The task that ends one read begins the next, on the urgent runtime, and its result goes to all callers at once. No caller depends on another.

**Test.** `nobody_waits_for_a_caller_whose_runtime_does_not_get_to_it`.
