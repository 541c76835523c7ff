# A crowd made a healthy node say that no leader answers

**Found by** the review of 0.4: `load-crowd-collapses-reads`. [An earlier try](../leaderless-reads.md) had failed.

**How it showed.** With 1,000 connections and no fault, the leader itself answered "no leader answers", and good answers fell to a third of their peak.

**Cause.** The callers of a `SharedRead` fetched its result one by one through a fair mutex. Each hand-over took a lap of the busy runtime, so the queue moved by one caller a lap, and runs and `/status` stood in it too.
The earlier try gave out the result at once, but left the start of the next read to that mutex, and so to whichever caller the runtime got to.

**Fix.** The task that ends one read begins the next, on the urgent runtime, and its result goes to all callers at once. No caller depends on another.

**Test.** `nobody_waits_for_a_caller_whose_runtime_does_not_get_to_it`.
The fault scenario `full-load` kills a follower, and then the leader, under 800 clients.

## Figures
These show only that the collapse is gone. The machine had a load of 50 to 450 on 32 cores, and 0.4 is a release build while the fix is a development build. Good answers a second, with each build in turn on the same four cores:

| the review's script, three runs | 30 connections | 1,000 | "no leader answers" |
|---|---|---|---|
| 0.4 | 364, 352, 322 | 120, 109, 152 | 1,220, 1,198, 1,180 |
| fixed | 226, 247, 324 | 156, 146, 151 | 0, 0, 0 |

That is 47 to 69% of the peak, and the aim was 70%. But each client of that script keeps to one kind of request, so once all wait alike, the costly kinds are probably a larger share of the answers.
`benchmarks.crowd` draws each query anew, and has no drafts. One run each:

| | the leader: 30, 1,000 clients | its survivors: 30, 1,000 | versions in 8 s under the crowd | longest without a status |
|---|---|---|---|---|
| 0.4 | 1,177, 1,000 | 1,292, 1,249 | 6, 1 | 1.3 s |
| fixed | 822, 1,025 | 1,125, 1,023 | 5, 1 | 0.8 s |

Its nodes share the cores, and 0.4 did not collapse there. So it does not tell the two apart.

## Left
- Runs have a lower priority than look-ups, so under a crowd versions come 5 to 25 times more rarely.
- Some look-ups are refused only after their sandbox has been killed for lack of memory: 350 among the survivors, and 14 with 0.4. A place counts for 4 MiB. Whether a development build's larger sandboxes explain the difference was not measured.
