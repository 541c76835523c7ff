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

## Measured again, with release builds
The machine was as busy as before. `benchmarks.crowd --seconds 10`, one run each:

| | the leader: 30, 1,000 clients | its survivors: 30, 1,000 | versions under the crowd | killed sandboxes |
|---|---|---|---|---|
| 0.4 | 942, 831 | 1,435, 1,495 | 7, 3 | 8, 25 |
| fixed | 958, 1,113 | 994, 1,864 | 2, 1 | 5, 27 |

So the many killed sandboxes came from the development build. The review's script still gives 39 to 62%, and counting by kind shows why. Its node had one core, and used all of it in every phase:

| good answers a second | 30 clients | 1,000 | 30 again |
|---|--:|--:|--:|
| the script: look-ups | 393 | 162 | 289 |
| the script: heavy queries, each worth some 20 look-ups | 15 | 27 | 12 |
| the script: updates | 12 | 2 | 8 |
| only look-ups | 1,041 | 805 | 756 |
| each request of any kind, at random | 108 | 291 | 108 |

Under the crowd that script gets twice the heavy answers. With a fixed mix, a crowd gets 77% of the peak or more.

The review had also seen a node of 1 GiB reach 1,062 MiB and 844 threads, under 400 replacements with blank nodes and then 400 clients of listings. A like load now takes 447 MiB and 270 threads.

## Left
Under a crowd versions come up to 30 times more rarely. At this point, no update that reads ended within 12 s either.

## On a quiet machine
Three runs of `benchmarks.crowd`, with a core for each node. Each figure is for 1,000 clients, against 30.

| | good answers a second | versions | updates with a `WHERE` | killed sandboxes |
|---|---|---|---|---|
| the leader | 524/476, 648/481, 604/345 | 4/35, 3/38, 4/29 | 1/20, 0/19, 0/11 | 1, 1, 3 |
| its survivors | 1,450/1,444, 1,848/1,629, 1,372/984 | 3/56, 3/59, 2/40 | 0/40, 0/39, 0/24 | 29, 43, 35 |

So good answers do not fall, and the status was never silent for over 2 s. But updates that read starve, and sandboxes are killed in a release build too.
The next thing to try is fewer look-ups at once (16 for each worker), and a queue of their own for updates.

## Why sandboxes were killed
We read the sandboxes' sizes during one more run, on a busy machine. A node of 3 GiB has 384 MiB for them, and admits 96 look-ups, at 4 MiB each. Under the crowd it had 81 to 101 sandboxes.
Their median was 3.7 MiB, the largest had 9, and together they had up to 383. So the look-ups alone fill the pool, and nothing is left for heavy queries, whether they run or wait. With none idle, the pool kills one that has a query.
That, and the updates, are [mended](crowd-killed-queries-and-starved-updates.md).
