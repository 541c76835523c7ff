# Testing the promises under faults

The checker and the suite in [faults/](../faults/README.md) were written from the specification and `docs/` alone, by someone
who never opened `crates/`. [PROMISES.md](../faults/PROMISES.md) lists what is checked and what is not. One scenario,
`broken-reasoners`, was added by a reviewer who had read the code.

## Choices
- **Data with one proof for each fact.** In a graph with many derivations a lost message is made up for by another. So most facts
  here lie on chains of forty rounds that span four batches, crossed by equalities and schema. Generated nights are mixed in.
- **A fault lasts until the job has been done in spite of it**, not for a fixed time. That turns "goes on without it" into a check.
  Each demand has 120 s, chosen before the first run.
- **Every version is exported at once**, since the next rebuild would hide a wrong one.
- **Namespaces, nftables and tmpfs** rather than a proxy, so that nodes run unchanged, with their secret. This kernel has no netem:
  loss is an nftables rule and delay a token bucket's queue. Clocks are moved with libfaketime.

## On one machine
The suite at 1f61ef4, seed 1, on 32 cores that other builds were using: 23 scenarios in 3 min 26 s, 202 faults, 27,748 operations,
4,349 answers compared with `tessera reference`, no promise broken. A soak round at dd871fd with random seeds: 23 scenarios,
260 faults, 55,581 operations, none broken. Seed 90210 at 1f61ef4: 259 faults, 45,174 operations, none broken. After the last fix
below, at 3d2f17a, seed 1: all 24 scenarios pass, with 205 faults and 31,054 operations.

| time to | median | most | of | aim |
|---|---|---|---|---|
| notice a failure, as `/status` shows it | 3.1 s | 3.3 s | 13 | 5 s |
| resume a run after a kill in round 30 | 1.9 s | 1.9 s | 4 | 10 s |
| regain full copies and voters, with `--gone-after 8s` | 8.7 s | 8.7 s | 1 | |
| find spoiled files, with `--scrub-every 3s` | 2.5 s | 4.0 s | 6 | |

In other runs on the busy machine, noticing took up to 7.9 s. The closures are small, so these times say how fast the
cluster decides, not how long copying takes. Loss and delay hurt more than a crash: the longest waits for a 40-round run that
otherwise takes under a second were 47 s with loss of up to 5% on all links, and 40 s with one node throttled to 2 Mbit/s.

## On separate machines
Ten virtual machines of 2 cores, and one for `python3 -m faults load --seed 41 --pace 3`, at dd871fd, for 21 minutes. The faults came from the
machines' own controls and a throw-away script, about one every 6 s; power loss dropped unsynced writes. Disks were destroyed only
when the status showed full copies.

| faults | |
|---|---|
| power loss: of one machine 48, of all 4, of all with one voter missing 1 | 53 |
| kill: of the coordinator 11, of another 6; restart with a failpoint armed 15 (11 struck); restart by SIGTERM 11 | 43 |
| pause 12 (3 aimed at the coordinator), very slow node 3, jump of the clock 14 | 29 |
| partition: in two sides 9, one-way 7, two workers 5; loss 8; delay 8 | 37 |
| disk: empty 7, old 11, two empty at once 6, full 6, flipped bits 9, truncated files 7 | 46 |
| a voter's machine destroyed and later replaced 1, drain and remove 3, join 3 | 7 |
| **in all** | **215** |

**No promise was broken** in 43,064 operations, of which 241 got 503 and 788 no answer. 859 batches were saved and 283 versions
published, a median of 3.4 s apart and at most 35 s. 10,828 answers, covering every version, equalled the reference's. Afterwards
all ten nodes served, and a rebuild from the batches was exact. The load was light: the closure grew to 183,457 triples. Progress
was demanded only at the end, and the times above were not measured there.

## Again, at 4c3a091
A second tester, who had not read `crates/` either, listed the promises afresh and added six scenarios in ed81c59: roles and proofs
under faults, expiry of tokens, backup with a restore into a smaller and a larger cluster, a run that fails, and a lost chunk.
All runs below are of 4c3a091, with new seeds, on one busy machine of 32 cores.

| run | seed | scenarios passed | faults | operations | answers compared |
|---|---|---|---|---|---|
| the suite | 39173 | 30 of 30 | 265 | 33,141 | 4,949 |
| the suite and `everything` | 52177 | 31 of 31 | 318 | 42,480 | 6,706 |
| heavier: `everything` in three parts, each on 10 nodes, with roles, proofs and a generated graph of 80,000 triples for 4,000 | 60413 | **2 of 3** | 53 | 19,821 | 3,264 |

No answer was wrong and no batch lost in any of them. The failure is one of progress, and is bug 3 below. The heavier scenarios were
throw-away ones then, and have since joined the soak.

In the first two runs a failure was noticed in a median of 3.1 s and at most 7.4 s (of 34), a run resumed within 2.2 s (of 8), and
copies and voters were back within 10.7 s (of 3). The longest wait for a job was 71 s, under loss. With seed 39173 one node ended by
itself after logging "stopping", and was started again. Its scenario passed, so its logs were not kept, and the cause is not known.

The run on separate machines was not repeated then, as no machines could be had in two tries.

## A third time, at 3726ec4
A third tester, who had not read `crates/` either, listed the promises afresh. b4c3ac9 adds what was missing: withdrawals held back
while nodes fail, `/withdrawal`, the `ETag`, the three kept versions, the reference's fingerprint, `--run-every`, a node with another
secret, a damaged backup, and a slow coordinator's handing over. The same tester read the implementers' changes to `faults/` (0886706
and ad33f98), and found nothing loosened. One new demand could have been met by an empty report, and no longer can.

### On 10 virtual machines
Each had 4 cores, and an eleventh ran the clients, with a secret and tokens: seed 80211, for 16 minutes. It began at e320a31, and was
upgraded to 3726ec4 by a rolling restart in the third and fourth minutes. **179 of the 218 faults came after that.** Two seeded schedules ran at
once, so faults often overlapped. Disks were destroyed or spoiled only when the status showed full copies. For a power loss of all, all
were frozen within a second, and then lost their unsynced writes one by one.

| faults | |
|---|---|
| power loss: of one machine 46, of all 4, of all with one staying away 1 | 51 |
| kill: of the coordinator 13, of another 4, of a reasoning process 5; crash at a failpoint 21; restart by SIGTERM 14 | 57 |
| pause 10 (6 of the coordinator), very slow machine 6, very slow disk 6, jump of the clock 9 | 31 |
| partition: in two sides 10, one-way 6, two workers 10; loss 8; delay 5; a link of 2 Mbit/s 3 | 42 |
| disk: empty 5, old 4, two empty at once 5, full 5, flipped bits 4, truncated files 4 | 27 |
| a machine gone for good (stopped, its disk wiped) 2, drain 5, drain and remove 1, join 2 | 10 |
| **in all** | **218** |

The load was a generated graph of 999,000 triples with its nights, subjects that grew into hubs and were merged, and the suite's own
batches: 687 batches, of which 56 were withdrawn. The closure grew to 4.1 million triples, or 6.5 million expanded.

**No promise was broken** in 37,467 operations, of which 810 got 503 and 2,383 no answer. 5,153 answers, covering 115 of the 116 versions,
equalled the reference's. 105 of them were whole exports, of 66 versions and 424 million lines together. 1,198 proofs and 5,412 requests
with other tokens were checked too. At the end the nine remaining nodes served, a rebuild was exact, `verify` found nothing, and
the fingerprint was the reference's. No file was found corrupt but on a disk that had just been spoiled.

30 backups were made amid the faults. The last was restored into 7 machines, which all lost power half-way. The first new version was
exact, and with all uploads and withdrawals repeated the fingerprint was the old one.

To keep up, a throw-away script compared exports by a count and a 64-bit sum of hashes of their lines. It also ran the reference on the large
batches and the small ones apart, since they share only the vocabulary. On 8 versions that was held against the reference on all at once.

| seconds to | notice | start the next attempt | have full copies and voters, with `--gone-after 8s` |
|---|---|---|---|
| a node is killed in a run | 0.3 | 0.2 | 10.0 |
| the coordinator is | 2.1 | 2.0 | 10.8 |
| a node freezes | 3.4 | 3.5 | 11.9 |
| the coordinator does | 3.1 | 3.1 | 12.9 |
| a machine is gone, with its disk | 0.3 | | 10.7 |

Each row is one event. A node held about 30 MB, so the last column says little about copying. After a power loss of all, the status was
answered about a second after the nodes had been started. Versions went on appearing every 4 to 6 s beside a link of 2 Mbit/s, after
a first wait of 10 s.

**Versions came a median of 5 s apart, but once 104 s.** That run needed over 30 attempts, and went back to round 0 three times: once
when two disks were lost, and twice when a withdrawal came while the coordinator was being replaced. The guard was lifted between attempts,
as documented, so failures and withdrawals together could hold a run up ([since changed](slow-links.md#withdrawals)). In all, 169 attempts redid at most three rounds. The other
17 went back to round 0 after a withdrawal (15) or the loss of two disks (2).

### On one machine
The suite at 3726ec4, seed 82519: 36 of 36 scenarios, 283 faults, 33,937 operations, 5,247 answers compared. A failure was noticed in
a median of 3.0 s and at most 6.6 s (of 15), which is over the aim of 5. A run resumed within 2.1 s (of 4).
Then, with seed 83007 and the tests of ad33f98, the three heavy scenarios and three that spoil files: 6 of 6, 84 faults, 24,809 operations.
The planted bugs were not tried in this check.

## The last check, at e698d91
A fourth tester, who had not read `crates/` either, listed the promises afresh. e04637c adds what was missing: look-ups and filters under
faults, `--link-mbit`, a crowd of exports, the guard between attempts, and `relays`, of 13 nodes. The tests of pacing and of the guard fail
at 3726ec4, as they should. The crowd of exports passes there too. No test was loosened, and none was rerun on this build.

### On 14 virtual machines
Each had 4 cores, and a fifteenth ran the clients: seed 104903, with faults for 20 minutes, all on that one build. So some nodes had the catalog
only through relays. Each node was sent over nine queries a second, by five clients at once, which keeps its bulk traffic paced. Five were told
`--link-mbit 200`, so that the pace would matter, and three had `--memory 2GiB`. The method was that of the check before, with the same shortcuts
for large closures, which agreed with the whole reference on all 12 versions tried.

| faults | |
|---|---|
| power loss: of one machine 45, of all 2, of all with the coordinator staying away 1 | 48 |
| kill: of the coordinator 12, of another 12, of a reasoning process 2; restart with a failpoint armed 15 (12 struck); by SIGTERM 20 | 61 |
| pause 23 (12 of the coordinator), very slow machine 4, very slow disk 6, jump of the clock 12 | 45 |
| partition: of a minority 9, in halves 6, in thirds 3, one-way 9, of a few pairs 9; loss 6; delay 6; reordering 3; a link of 2 Mbit/s 3 | 54 |
| disk: empty 11, old 9, two empty at once 5, full 5, flipped bits 3, truncated files 3 | 36 |
| a machine gone for good (stopped, its disk wiped) 1, drain 6, drain and remove 1, join 2 | 10 |
| **in all** | **254** |

**No promise was broken** in 236,325 operations, of which 2,517 got 503 and 7,215 no answer. 1,060 batches were saved and 83 withdrawn, and the
closure grew to 5.0 million triples, or 7.9 million expanded. 174,865 answers, covering 288 of the 289 versions, equalled the reference's. 127 of them
were whole exports, of 100 versions and 603 million lines together. 2,262 proofs and 7,547 requests with other tokens were checked too. At the end all
nodes served, a rebuild was exact, `verify` found nothing, and the fingerprint was the reference's. Only disks that had been spoiled reported corrupt files.

55 backups were made, most amid the faults. The last was restored into 10 machines, which all lost power half-way. The first new version was exact, and with
all uploads and withdrawals repeated the fingerprint was the old one.

| seconds to | notice | start the next attempt | have full copies and voters, with `--gone-after 8s` |
|---|---|---|---|
| a node is killed in a run | 0.6 | 0.6 | 9.3 |
| the coordinator is | 2.1 | 2.0 | 12.7 |
| a node freezes | 3.1 | 3.1 | 12.3 |
| the coordinator does | 3.1 | 3.2 | 12.4 |
| a machine is gone, with its disk | 0.3 | 0.2 | 9.8 |

Each row is one event, and a node held about 25 MB. No node took over 600 MiB, which at this size says little about `--memory`.

**Under load, versions came a median of 3.4 s apart, and at most 23 s,** where it had been 104. No run had more than nine attempts, or two that a
withdrawal ended. 169 attempts redid at most three rounds. The other 19 went back to round 0: after a withdrawal (17), the loss of two disks (1),
or a withdrawal during a partition into halves (1).

Exports fared worse than queries. They took up to 79 s, and amid the faults 15 were broken off, and 48 were given up by the client after 5 s of silence.
Once the faults had stopped, six heavy queries got 503 because their version was dropped while they read it, within about 3 s.

### On one machine
| run | seed | scenarios passed | faults | operations | answers compared | to notice a failure: median, most |
|---|---|---|---|---|---|---|
| the suite | 104911 | 39 of 39 | 298 | 39,143 | 8,729 | 3.1 s, 4.1 s |
| `relays` and the three heavy ones | 104917 | 4 of 4 | 97 | 39,147 | 17,130 | 3.0 s, 3.2 s |

The planted bugs were not tried in this check.

## Planted bugs
`python3 -m faults planted` at 1f61ef4 caught all six.

| bug | scenario | found broken |
|---|---|---|
| `message-in-flight` | calm | exact, 82 times |
| `early-acknowledgement` | durable | saved: the batch is not on three disks |
| `superseded-publication` | processes | exact, 39 times |
| `resume-without-delta` | round-30 | exact, 20 times |
| `stale-read` | partitions | rising 5 times, saved 5 times |
| `omitted-batch` | calm | exact, 27 times |

## The real coordinator in the simulation
The catalog's simulation had a stand-in for the coordinator. Since 0886706 the decisions are in `catalog/coordinator`, without I/O or
a clock, and both the node and the simulation drive them. There, members' reports come late, twice and out of order, the coordinator's
copy of the catalog lags, and proposals time out and arrive later. Seeds 1,000 to 3,999 published 12,334 versions amid faults and broke
no promise. The ten planted bugs are still caught, and so are two new ones in the coordinator itself: a checkpoint that lacks one member,
and a feed shared out anew for each member. The members and the engine are still toys.

With that and [slow-links.md](slow-links.md), the suite has 34 scenarios. It was run by the author of those changes, on one machine with a
load average of 40 to 450. Both times `faults planted` caught all six bugs.

| | seed | passed | faults | operations | answers compared | to notice a failure: median, most |
|---|---|---|---|---|---|---|
| after 0886706 | 40081 | 34 | 273 | 39,818 | 5,023 | 3.2 s, 4.1 s |
| after the fix for links that all worsen at once | 18385 | 34 | 269 | 40,521 | 5,793 | 3.1 s, 4.1 s |

## Bugs found
No wrong answer or lost batch was ever seen without a planted bug.

1. **A very slow node was waited for** (`slowness`, seed 1, at 02365ca). A node that ran 1% of the time still answered heartbeats,
   and a run took 82 s instead of under one. Since e719677 nodes report their own stalls and are left out; the three seeds that had
   failed pass, and the first job takes 5 to 12 s.
2. **A node whose data directory vanishes does not always stop** (`vanished-disk`, seeds 4 to 6, at 1f61ef4). It made `files/` anew,
   and served on as a voter with no `catalog/` on its disk. The reasoning process had made the folders. The node now looks
   for the very file that it has locked, and the scenario is in the suite.
3. **A node with a slow link is waited for, and withdrawals can then keep a run from ending** (the heavier run, at 4c3a091).
   With the coordinator's link held to 2 Mbit/s and a closure of 218,132 triples, nothing was published within the 120 s, where a run
   had taken 1 to 2 s. All five attempts kept that node, at about half a second a round. Four were ended by a withdrawal, of which one
   came about every 30 s, and three of those went back to round 0. Uploads and queries went on. The version came after 145 s, once the
   clients had stopped, and its count was the reference's. Both are fixed in 0886706 ([slow-links.md](slow-links.md)). The unchanged test
   was then run once on each of three builds, and passed with waits of 8, 7 and 8 s under that fault. It is now
   `heavy-0`, in the soak.

## Mistakes in the tests
The first two changes were checked by a reviewer who had not written them.
- The slow node first *passed*, within the 120 s. Only the printed time gave it away, and the test was made stricter.
- `seat-taken` cannot be reached by restarting all nodes at once, so one node is now restarted as well. `worker-after-round` fires in
  every attempt, so with all nodes armed no run can end, and it was moved to one node. The reviewer found that weaker, added
  `broken-reasoners`, and on the way found two bugs ([cluster-review.md](cluster-review.md)).
- `attempt-resuming` was reached only if a restart happened to fall within a run, and with seed 4711 none did. The reviewer made the
  restarted node crash in round 10 as well. That adds a fault and keeps the demand, so it is as strict.
- `early-acknowledgement` first showed only as a stuck run. A look at the disks now names the promise.
- A query and a form of export were both called "canonical", so the first comparisons were made against the wrong thing, and failed.

## A planted bug that was missed
At e04637c the whole suite passed, but `planted` missed `superseded-publication`. That bug acts only if the coordinator changes while an attempt is open,
and the scenario `processes` left that to chance. In six further runs, made to find the cause, it acted six times, and the checker flagged each; in three of
the runs it never acted. The history of the miss itself was not kept. So the test was wrong, and it was replaced instead of run again.

The first replacement, `coordinator-in-round-30`, was judged weaker by a reviewer: it has no load and no pause. The reviewer wrote `deposed`, which holds an
attempt open and then kills or pauses the coordinator, under load. It caught the bug with 8 of 8 seeds and passed with 8 of 8 without it, and a third person
checked it. All three scenarios are in the suite, which then passed, 41 of 41. That third reader noted that `deposed` does not assert why its attempt ended;
if it ever struck beside the mark, the planted bug would be missed again and say so.

## A planted bug that was caught by luck
`stale-read` had to break *rising* in the scenario `partitions`. That happens only if one of the clients, which pick their nodes at random,
asks a node that is cut off after the others have published. In one run of CI at eb32e39 none did: the checker found *saved* broken twice,
*rising* never, and the run failed. Accepting *saved* too would have asked less of the checker. Instead the new scenario `left-behind`
arranges the moment: it cuts a node off, has the others publish, and then asks that node. With the bug it broke both promises, once for a
follower and once for the coordinator, on each of three seeds. `partitions` stays in the suite as it was.

## Every planted bug gets its moment
After that miss I asked the same of the other six: does the scenario make the bug act, or only make it likely?

| bug | was in | what was left to chance | now |
|---|---|---|---|
| `message-in-flight` | `calm` | that the last envelope of an exchange held a candidate with no other derivation | 500 chains, so that every envelope does |
| `superseded-publication` | `deposed` | that the attempt was short of its fixpoint when it was frozen | the coordinator crashes at a failpoint after the first checkpoint of forty rounds |
| `resume-without-delta` | `round-30` | that a kill sent on seeing round 30 landed before the last round | the same failpoint |
| `omitted-batch` | `calm` | that an upload fell between an attempt's start and its seal | uploads until the reports show that one did; only *exact* counts now, no longer *saved* too |
| `early-acknowledgement` | `durable` | that no scrub made the missing copies before the look at the disks | scrubbing is off |
| `unerased-old-disk` | `purge-old-disk` | that the node's copy of the term was not collected just before its disk was copied | three nodes, so that each holds the batch; the test checks that the old disk has the term |

The old scenarios all stay in the suite unchanged. They look for what nobody has thought of, which arranged ones cannot. Four more bugs came with
deletion and order, and got arranged scenarios from the start. The deleting ones first add 80,000 unrelated facts and require that the run was no
rebuild, because a rebuild is right whatever is wrong with deletion.

The other way would have been to keep the random scenarios and repeat a miss with new seeds. That hides a checker that has become half blind.

With e53a950's scenarios all eleven bugs were caught with each of five seeds, 55 of 55, on 32 cores under a load average of 100 to 140.

## A version that a partition took away
The new scenario `graph-store` failed on its first run: the changes since the version before the latest answered 410, with no purge near. Two of five nodes
had been cut off for longer than `--gone-after`, and they held both copies of a partition. The others recomputed the closure and published it, and the catalog
then dropped the older version as beyond repair. Seconds later both nodes were back with their files. So a partition cost a follower of the changes its
place for good, where it should cost only time. `updates` has the same ingredients and would have failed now and then.

The check was right, so the catalog changed (3af4d5d). An earlier version is now dropped before its time only if a segment has no copy left, or an operator drains
one of the gone nodes that hold it; otherwise it answers 503. Without the second clause its partitions could not move, and `admin remove` would wait until
the version had aged out. `both-holders-away` arranges the moment, and fails without the fix.

I thought it harmless that the kept version's files counted as short of copies meanwhile, and ran only the scenarios that seemed near. But where the two
nodes never return, the status then never came right, and two other scenarios failed. Since 115107f such files do not count.

`changes_are_kept` itself was loosened in one place, as the interface says: a 410 for the version before the latest is allowed if a purge may have
published the latest. No scenario had both before. A review by someone else found that too loose: a purge that got no answer excused every later version.
Now each purge excuses one at most, which a doctored history checks. The same review found that `both-holders-away` did not wait for both holders to count as gone,
so `both-holders-gone` was added, which does.

## An outside check of deletion
Someone with only the documents and the binary recorded 59,000 requests under 256 faults, and compared every version with the oracle. Five of eight seeds broke a promise.

| found | cause | before the fix | after |
|---|---|---|---|
| a fact stored twice, after a deletion and two merges of classes | a reader of direct triples passed over a retirement (e3fbd75) | 9 of 29 replays at a7eaf67 | 0 of 30 with only that fix |
| a false fact after a withdrawal that split a clique | probably the same | 4 of 8 replays | 0 of 8 at f37f263 |
| a purged prefix in the log of a node that had been away | the earlier log lost only its reports (f37f263) | 4 of 6 | 0 of 5 |

The four seeds that had failed at ae7a799 then passed at f37f263, with 129 faults and 36,000 requests.

A review of the engine found the first cause at the same time, once in 118,000 random nights. It needs one partition to merge its segments and another not to,
between particular nights. Our 3,900 random histories of seven nights never met it. Long histories on one closure find what many short ones do not.

## Tests that speed work had weakened
A reviewer who wrote none of it read every change to a fault test, and found three that had become weaker without failing. Overlapping a checkpoint's copies with its own sync
let the copies race `checkpoint-before-copies`; they now wait when that failpoint is set. The planted `message-in-flight` had come to drop more than one envelope. And with summed
closings, a lost message and another sender's repeated one would have cancelled, so the tally now sums hashes of senders and lengths.

Still open: no failpoint lies between a round's copies and its own sync, no test changes the rules in mid-run now that a withdrawal no longer makes a rebuild, and a purge
whose run no client saw published excuses the loss of any one later version.

## An outside check of the upper layer and of heavy queries
Someone who had only the documents and the binary recorded 48,842 requests on five virtual machines, at ebeef50 and 04d3e34. The faults included 14 power losses, 13 kills, 17 pauses, 26 partitions, and old, wiped, full and
corrupt disks. No closure was wrong, no batch was lost, and every purge erased. It found six defects:

| found | mended in |
|---|---|
| `SERVICE` took an answer in XML that broke off for a whole one | 017bce9 |
| `verify` failed right versions under recursive rules of the upper layer | fc467b5 |
| one full disk made heavy queries a final 422 | 09ca590 |
| a join on a computed variable was a cross product, and some small joins ran out of memory | 6c4bc84, de1221f |
| `diff` was a 410 just as its older version was dropped, twice in 2,500 | ede36d0. We could not make it happen on one machine, so that has no test. |

That check has not been repeated since these changes.

`guard` then failed on its own precondition: the run was over before the kill. Since workers run ahead, its 600 steps take only 69 rounds, and those a fifth of a second. Each round now
sleeps for 30 ms, and the demands are as before. A second reader agreed that it is as strict about the guard. Checkpoints now keep up more easily, so it says less about the promise of three rounds, which other tests demand.

## New seeds on a busy machine, for 0.3
Six or seven scenarios ran at once on five cores, where CI gives each four, while the machine had a load of 150 to 670 on 32. None failed, and none was repeated.

| binary | seeds | runs |
|---|---|---|
| 8b14f76, release | 38001 to 38129, 38201 to 38212, 38600 to 38611, and 1 | 166, of all 81 scenarios, and most often of those that have changed since 0.2 |
| the same with the fix of [misnamed files](bugs/purge-missed-misnamed-files.md), dev | 38900 | 4, of purges |
| c34bcc5, dev | 38701 to 38721 | 21, of disks, purges and lost history |

Each of the twelve planted bugs was caught nine times of nine, with the seeds 1 and 38501 to 38508. Two changes to the suite came of reading it, and not of a failure:

- **`fault_at` is stricter.** It had called `admin recover` whenever a second node had struck, which would have excused a quorum wrongly lost. Now it may do so only for a node that *stops* at
  one of the three moments before there is a quorum. It also keeps waking its victim, which could have stopped itself after the one SIGCONT.
- **A pause is awaited.** Just after SIGSTOP, a node still had threads that had not stopped 31 times of 200. Its disk was then wiped or copied under them, which could have broken a scenario off.

The known issues `run-holders-stay-away` and `storage-all-copies-rolled-back` had left 1.5 s for a kill, and had slept a second for a record. The first now leaves ten, and the second waits for the record.
Each showed its bug 32 times of 32, eight at once on five cores.

### Two failures on overloaded cores
Of 65 more runs (0fd698c, dev, seeds 39001 to 39065, six at once on five cores), two failed. We measured their scenes beside busy loops on four cores, with and without the fault, and read the
threads' times from `schedstat`. Both were starved: audits and exports have a low priority on purpose, and wait for a core after each round trip. No scenario was changed.

**`wrong-files`, 39036:** `verify` missed its 20 s six times. The pipes had been gone for 19 s, no node was reported to hang, and 20 versions were published meanwhile. An export of 16,000 triples took up to 12 s.
Each `verify` below finished and found no problem, and no thread was seen waiting for a pipe.

| busy loops | `verify` after pipes | with no fault | its threads worked / waited for a core, with no fault |
|---|---|---|---|
| 0 | 0.6 and 3.2 s | 0.9 and 3.1 s | 2.1 / 19 s, the second time |
| 12 | 5.6 s | 7.4 s | 0.7 / 25 s |
| 40 | 63 s | 54 s | 2.5 / 296 s |

**`heavy-1`, 39033:** a job beside a slow node took 39 s of 20. The node was left out of every attempt from 11 s after the fault on. Of the 39 s, 13 went to the run, 10 to the export, and 16 to the suite itself,
which sorts and packs what it has received. The three jobs before that fault had taken 36 to 78 s. Measured again, a job took 7 and 8 s with no fault and 11 and 17 s beside the slow node, by when the graph had grown by three quarters.
With 30 busy loops it took 133 and 148 s with no fault, and 149 s beside the slow node.

The search did find that [pipes in other places](bugs/pipes-for-small-files.md) stopped a node.

At 111d3c9, with the release build, all 81 scenarios of the default suite passed with the new seed 43001, beside the check of the promises on the machine's other cores.

## Later: a failpoint that comes before the quorum
`failpoints-3` failed on progress once `catalog-before-rename` was in the table of failpoints, from which the scenarios take their moments. After a restart of all nodes that moment first comes while a voter
saves its identity in recovery. The scenario stopped a voter there, and the other four waited for it, as they promise to. For such moments the scenario has an operator at hand, and this one was missing from their list.
It is now in `IN_RECOVERY`, beside `catalog-before-sync`. No limit, seed or workload was changed.
