# Checks of the promises

The requirements and the documents made 90 promises at 948f3c0, numbered P1 to P90. Someone who wrote none of the code runs every node as its own process, records
all that some twenty clients send and get while nodes fail, and holds the record against each promise. Closures and answers are compared with an independent
reasoner and query engine. Each check uses new seeds, and no run was repeated to make it pass.

| commit | runs of random faults | faults | requests | acknowledged batches | versions (exported and compared) | purges | restores | held | broken | not checked |
|---|---|---|---|---|---|---|---|---|---|---|
| 948f3c0 | 39 | 2,256 | 554,425 | 15,806 | 2,698 (2,597) | 275 | 198 | 76 | P30, P37, P53, P59, P63, P64, P66, P71, P81 | P13, P14, P88, P89, P90 |
| 30a47d1 | 16 | 1,001 | 221,347 | 9,958 | 1,740 (1,681) | 121 | 81 | 82 | P30, P37, P53, P59, P63, P71, P73 | P89 |
| 59dbe3e | 10 | 531 | 116,195 | 5,331 | 958 (914) | 68 | 51 | 85 | P53, P59, P63, P71 | P89 |
| e9fbf9b | 5 | 357 | 78,641 | 3,392 | 720 (697) | 41 | 26 | 84 | P53, P63, P71 | P6, P34, P89 |
| 4c9c3d2 | 13 | 695 | 180,612 | 8,044 | 1,246 (1,195) | 81 | 67 | 86 | P53, P63, P81 | P89 |
| ed5b709 | 5 | 328 | 84,234 | 3,970 | 587 (563) | 39 | 26 | 84 | P37, P53, P63 | P6, P34, P89 |
| c78b474 | 7 | 430 | 98,200 | 4,285 | 654 (622) | 45 | 35 | 87 | P53, P63 | P89 |
| 66464b9 | 5 | 306 | 89,660 | 4,170 | 715 (689) | 35 | 26 | 86 | P53, P63 | P6, P89 |
| d20121f | 3 | 215 | 50,602 | 2,172 | 365 (342) | 19 | 18 | 73 | P13, P15, P36, P37, P55, P56, P57, P60, P63, P68, P73, P90 | P34, P69, P83, P84, P89 |
| 107fee6 | 4 | 188 | 34,261 | 2,080 | 211 (194) | 24 | 23 | 82 | none | P6, P13, P63, P64, P66, P71, P88, P89 |
| 931016b and two fixes | 6 | 341 | 73,320 | 3,565 | 560 (522) | 35 | 34 | 87 | P53, P63 | P89 |
| 5b4eb02 | 1 | 67 | 9,547 | 635 | 121 (105) | 3 | 9 | 80 | P17 by the judge, see below | P6, P8, P32, P63, P69, P83, P84, P88, P89 |
| 3af2d0b | 33 | 1,305 | 308,756 | 18,819 | 3,357 (3,122) | 207 | 176 | 84 | P53, P63, P87; P60 and P90 by the judge, see below | P89 |
| 111d3c9 | 23 | 1,058 | 244,307 | 14,116 | 2,236 (2,127) | 149 | 122 | 85 | P53, P63; P59 and P61 by the judge, see below | P89 |
| 79cf400 | 4 | 149 | 34,695 | 1,220 | 223 (204) | 15 | 20 | 83 | P115, which was built after it | P6, P13, P14, P37, P63, P64, P66, P71, P81, P88 to P109, P117 |
| 0c0a650 | 7 | 307 | 75,624 | 2,487 | 502 (454) | 35 | 35 | 89 | P43, P63 | P13, P14, P88 to P109, P117 |
| builds on the way to e2e88034 | 9 | 209 | 59,979 | 12,189 | 543 (505) | 27 | 40 | 85 | P78, P82; P53 by the judge, see below | P6, P13, P14, P32, P37, P63, P64, P66, P71, P81, P88 to P110, P112, P114 to P117 |
| e2e88034 | 9 | 212 | 67,309 | 12,498 | 719 (664) | 29 | 43 | 88 | P24, and so P55, P65 and P67; P63 | P6, P13, P14, P69, P83, P84, P88 to P110, P112, P114 to P117 |
| 3e9ef6cd | 2 | 54 | 8,720 | 365 | 80 (73) | 7 | 10 | 83 | none | P6, P13, P14, P32, P34, P37, P63, P64, P66, P69, P71, P81, P83, P84, P88 to P110, P112, P114 to P117, P122, P123 |

The rows of e9fbf9b, ed5b709 and c78b474 are shorter selections, with all the scenes. At e9fbf9b the abort behind P59 was still there, but did not strike.
Those of 30a47d1, 59dbe3e and 4c9c3d2 each cover all the fixed scenes, the rule sets `rdfs`, `owl-horst`, `owl-rl`, `owl-el`, N3 and `.srl`, the grid, spread queries, TLS, default settings and a
cluster that grew. "Held" means that these runs did not break it: the [known issues](../docs/known-issues.md) break more, with requests that the check does not send.
P13, P88 and P90 rest on one scene each, and P14 on plain documents. P89 needs 200 machines.

## e2e88034 and 3e9ef6cd: drafts, sealed records and zones
The machine had a load of 60 to 1,000, and up to five checks shared four cores. So the runs had only 1.3 to 4 minutes of faults each, and the evidence is thin.
No content was wrong, no batch that a disk still had was lost, nothing purged stayed, and no process panicked. These promises are new:

| | promise | how it is checked |
|---|---|---|
| P118 | A draft's closure is that of its base and all its changes. | Two curators add, replace, patch, update, withdraw and change rules in drafts. Exports, diffs and quads are compared with the oracle. |
| P119 | Nobody else sees any of an unpublished draft. | Records, lists and look-ups of batches, and the exactness of every version. |
| P120 | A draft's change is durable, and is in backups and salvages. | Its list of changes amid faults, and its closure after restores. |
| P121 | A draft is published whole or not at all. | Its version lists just its changes. A 409 or 412 needs a documented cause. |
| P122 | A draft's update is published only with the effect that it would have then. | It writes down what it matched, as for P111. |
| P123 | Losing one zone of three loses nothing and needs no operator. | Zones of two nodes are killed, cut off and emptied, with none of the excuses for two lost disks. |
| P124 | A sealed batch can be retried, listed, withdrawn and purged. | Volumes of 8 records; and the default size after 10,000 small batches, where the purge comes after the faults. |
| P125 | A reasoning process that outlives runs changes no answer. | Quick updates, while such processes are killed or paused at any moment. |
| P126 | A version with other rules than the last is exact. | A change every 1.5 s, among 15 combinations of rule sets. |
| P127 | A version stays for ten minutes after a read has named it. | Every 410 needs a documented cause. |

Not checked: the gate, shapes, tags, `at=`, protected graphs, `erase`, lost history and the upgrade. The clients and scenes for P110, P112 and P114 to P116, and the scenes for P13 and P88 to P90, were in copies of the check that have been lost.

The seeds on the way were 12002, 12006, 12007 and 12011 to 12016, on developers' builds. At e2e88034 they were 12017 to 12019 (a debug build), 12020 to 12024 (an optimised one) and 12101 to 12105 (the release build), with all seven scenes.
At 3e9ef6cd, the last fix, they were 12201 and 12202, both with volumes of 8 records, on an optimised build that is not the release's.

**Three breaches, all of drafts, and none needed a fault.** Two needed a draft, a purge and sealing together, which were built at the same time and tested apart.
- **P60.** A draft withdrew a live batch that had sealed ones after it, and a purge then made that batch final. The draft's run began again for ever, and the reads of all other drafts hung behind it (12003).
  The judge did not say so: the run itself hung, as live runs went on. Fixed in 418591a1.
- **P78 and P82.** `restore` and `salvage` dropped `from_draft` from the records of versions, and with it the record of a `--force`. It no longer showed at e2e88034.
- **P24,** 8 times (12020, 12101). A draft lived through a purge, and was then published. Once its batch was sealed, the live batches between the purge and that publication could no longer be withdrawn, and the status had an unfinished purge.
  The judge also lays this to the faults of those moments (P55, P65, P67). Fixed in 3e9ef6cd. A script shows it on one node before the fix, and not after.

**P63** broke only in the scene of several old disks (12104), in the known ways: 410 for earlier versions and their changes, a named version included, and four batches that lost every copy. The status named those.

**Mistakes of the check.** The rows do not count these runs.
- The search for erased terms took minutes on packs of chunks, and kept faults from being made. 12001, 12004 and 12005 were stopped, and 12003 met its time limit. The search is now a process of its own, and remembers contents.
- 12008 to 12010 ended early, since that search was edited while they ran. 12009 then seemed to break P119 and P121, as the judge lacked the records after version 21. The two drafts that it saw too early had been published, as versions 26 and 33.

One verdict was corrected. P53 counted rounds that a draft's run did again because it "was given another base" (12011, 12012). That is a user's doing, like a withdrawal. It is now passed over only if
the record has a run or a publication of that draft, or a purge, during the attempt. No second reader has checked this.
The judge caught all five new doctored records, and the seven old ones that there was time for.

**Tests that were changed since ba693b3c,** by reading:

| verdict | tests |
|---|---|
| stricter | The searches for purged terms read every chunk of a pack. `kill_part` also asks whether a run is in progress. Half of the random nights of the engine come in portions. |
| as strict | `last_three_versions` no longer names the versions that must go, and demands that a named one stays. The longest comparisons keep their seeds in several threads. The salvage test moves its unclaimed chunk to another disk that is salvaged. The planted `superseded-publication` must still be caught, in a new scenario, and the old scenario stays. `sealed-purges`, itself new, became two scenarios. |
| follow a change of the product | The 503 in `refills.rs`. `published_at` and names of tags. The file `rooms`, the weighing of the catalog and the process that was started ahead are gone with their tests, and so is the log's warning of a filling catalog. `imports_cannot_fill_the_catalog` allows 400 long lists and not 200, but only until a run. New rules need no rebuild in `refusals.rs`. |
| were weaker, and have been put back | `full_catalog.rs` had lost `erase` and purges with a full catalog, and the small node after a restart of all. The product had also lost the exemption of an erasure, which 16be3312 restored. The simulation did not check the terms of commands that come together (db889679). |
| a little weaker | The test kit sets `TESSERA_KEEP_NAMED=0s`, so the Rust tests of purges and full disks do not run with the default. `sealed.rs` strips `published_at` even where it compares a restored cluster with its original. CI's `mypy` step covers only `python/tessera`. |

## 0c0a650
The release build with the new segments, blocks and chunks, at a load of 260 to 380. The seeds were 9401 (`plain`), 9402 (`grid srl`), 9403 (`two-disks workers spread`), 9404 (`large`), 9405 (`owl-rl secure`),
9406 (`grown quick`) and 9407 (`lagging owl-el`), three minutes each, and 9411 to 9415 for the ten scenes. There was no time for `defaults`, `single` and `slow-disks`.
No content was wrong, no batch that a disk still had was lost, and nothing purged stayed. P110 to P115 held, with 154, 261, 3,731 and 9,410 checks, 4 refills and 5 changes of leader.
The upgrade from 0.3 (9421) held in all 324 checks.

- **P43**, once in 341, and new. A write that waits got 202, although its run neither failed nor was cancelled, and published 8 s later. Three nodes of seven were cut off for 10 s, with `--gone-after 4s`.
  Batches that only they had then counted as lost, and a write does not wait for a lost batch. The documents allow no 202 for that.
- **P63**, only in the scene of several old disks, and mostly in the known ways. One way is new: once a lost batch has been withdrawn, its record and a retry say `"triples": 0`, and not the 5 of its acknowledgement (P15, P42).

**Changed in the check.** Terms now lie in pieces, so the search for erased terms also looks for capitals in five bits each, from any bit on, and uses `faults/packed_terms.py`. It found all of 3,003 canaries, in the chunks and again in the segments.
In segments of format 9 it found only 3, since it reads no FSST. So the check of P73 at 79cf400 did not see into large dictionaries. It also takes a handle of its own on a deleted file, as at 111d3c9.

**Mistakes of the check.** Runs with the seeds 9301 to 9321 are not counted. They were begun on a file that turned out to be an older build, which showed when the search missed those canaries.
The first scene of lost batches (9412) also deleted another replacement's first chunk, which has the same bytes, and the run rightly waited for that batch. It now deletes only new files, and ran with a new seed.
One spell of 9415 ended early, as that scene has no foreign disk to put in.

**More replaced tests,** by reading:

| verdict | tests |
|---|---|
| stricter | The two exemptions below have been narrowed to their causes. `segments_do_not_pile_up` keeps its old demand, and adds one for the latest version and its changes. The test of older versions on the disk keeps its old limits for three. The W3C's syntax tests are read in the smallest pieces. |
| as strict | The planted `shared-out-anew` must still be caught. `in_use` and `no_scratch_file_outlives_a_purge` only bring their condition about in another way. `hostile.rs` keeps its limit of memory and a refusal, and adds a case. `w3c_update.rs` sends no dataset where there is no `WHERE`. The search in `faults/kinds/purges.py` only gains readers. `catalog-before-rename` is rightly among the failpoints before a quorum: a voter that stops there is waited for (P91), and the fault is new. |
| a little weaker | The search in `runs/purge.rs` puts terms together only in files that decode whole, so it could miss one in a damaged or partial file. `work_ends_with_a_client_whose_last_bytes_are_unread` no longer covers Turtle that is parsed on all cores. By hand, that work ended within 2 s of the client's leaving. |

## 79cf400, on the way to 0.4
The list had 109 promises at 0.3. These are new, and all but the last got clients or scenes:

| | promise | how it is checked | checks |
|---|---|---|---|
| P110 | Updates that add one to a counter, with no condition, count 1, 2, 3 in the order listed. | Each writes down its number. Half read through a superproperty. | 58 |
| P111 | An update reads the closure of all that is before it, published or not. | Each writes down what one of 14 patterns matched in the data that all others change. The oracle closes the batches before it. Only a withdrawal or a change of rules that overlaps it in time may fall on either side. | 94 |
| P112 | On one version a query's rows have one order. | Pages from any node must be exactly their part of another node's whole answer. | 1,663 |
| P113 | An `ETag` names one version of one history. | It is the same on all nodes, and not that of another cluster's version of that number. Rolled-back histories are not checked. | 3,519 |
| P114 | A lost batch is named, and can be refilled. | Under load, all copies of a chunk are deleted. Other content must get 409. The batch is sent again or restored while a node is killed, and later versions must be exact. | 4 refills |
| P115 | A change of leader by itself ends no attempt. | The leader is paused amid a rebuild until another is elected. | 5 |
| P116 | A data directory of 0.3 is converted, and loses nothing. | The upgrade below. | 324 |
| P117 | A write with a parameter that is not obeyed is a 400. | Not checked. | |

The seeds were 9101 (`plain`, with the check unchanged), 9102 (`spread`), 9106 (`two-disks srl`) and 9107 (`owl-rl secure`), three minutes each, and 9103 and 9104 for the new scenes.
Nothing was wrong, lost, unerased or stuck. P115 broke 5 times of 5, as it should, since [attempts outlast a leader](taking-over.md) only from 04358d9.
It held 5 times of 5 in a development build of about 502a5df, which broke nothing in two more runs either (9105, `lagging`, and 9108, `grid workers`; 46 faults). The row does not count that build.

The machine had a load of 160 to 380 on 32 cores, so there were few versions and the evidence is thin. Under constant faults hardly any update that reads got through in 12 s: 15 did in run 9102.
So those clients now wait for a minute, and a scene gives them 40 s without faults and then one fault at a time. With no fault, eight of them amid three other writers took up to 25 s each, and none was refused.

**Changed in the check.** Nothing in it contradicted the new spec, and no verdict or limit was changed. It records `ETag`s, and half of the `If-Match` headers now carry one. The new updates are never withdrawn, since their own triples say what they read.
The new judges caught all of eight reads that were doctored to be two versions old, a shifted page and a wrong `ETag`.

**The upgrade** (seed 9202). Three nodes of 0.3 had LUBM, Reactome, GO, RO, SIO and OBIB: 219,377 triples, 8 versions, two replacements, updates, a purge, a withdrawal, and a batch and a withdrawal that waited.
They were killed, and killed six more times within a second of starting on the new binary. All 132 answers were as before: records, reports, contents of batches, and the exports, changes and queries of the kept versions.
Retried updates and repeated ingests saved nothing twice. Later versions equalled those of a twin that stayed on 0.3, also after a purge, from the backup of 0.3, from a salvage of its directories and from a new backup.
A first try (9201) is not counted: the script took a JSON answer for one line, and so demanded the old order of rows.

**Tests that were replaced since 0.3,** as a second reader finds them, by reading and not by running:

| verdict | tests |
|---|---|
| stricter | The `ETag` in `faults/check.py` must begin with the version. The catalog's simulation and `refusals.rs` demand that an old term's commands are refused. `moves.rs` and `w3c_update.rs` lost an excuse each. `structures.rs` demands the exact number of removed triples, and not a bound. |
| as strict | `forks.rs` waits for the same nine records. `FreeLargeSteps` in the simulation still drops versions while they are read. `full_catalog.rs` changed only its padding and an encoding. `third_release.rs` leaves out three unused fields and the catalog's revision. The dropped SPARQL-RL tests of groups and of imports in a cycle have successors, and all 11 names that are new in `unmet.txt` use RDF 1.2. |
| follow a change of the product | `date-1` of the W3C, since a date without a zone is in UTC. `--force` in `ingest.rs`. The 400 and the single challenge in `access.rs`. Opening a segment no longer finds a damaged page, but reading and `verify` must. The refusals that named web pages and Git LFS. |
| weaker, with cause | Four limits in the costs of queries rose by one. That is the [price of one order of rows](order-of-rows.md). |
| weaker than their cause needs | The comparison with Oxigraph excuses any function of a number near 2⁶³ or 10³⁰ for which Oxigraph has no value, though only arithmetic and casts need that. The test of the example alerts takes a `# TYPE` line for every metric, though only `tessera_lost_batch` has no sample. Neither is a fault test. |

## 111d3c9
Two full checks of the release build after the last fixes, with the seeds 11101 to 11124 and 11201 to 11224. No answer was wrong, no batch that a disk still had was lost, and nothing purged stayed.
`erase` held with 30 faults aimed at it, and the small node was remembered. They used the stricter scene of a fork, which demands that runs publish while a purge waits and that it ends after the restore.
Its second reader (see 3af2d0b) wrote it, and a third has compared it with the one before. It held: the [purge that waits](bugs/purges-around-a-fork.md) did not strike, but is still open and still breaks P60 and P90.

- **P63**, only with several old disks. Mostly in the known ways below. But once **an acknowledged batch was gone**, and its `sequence` was given again. It was sent 17 ms after the scene had begun to stop one node of five,
  and was saved before the other four were stopped and rolled back. So no disk had its record, and nothing could tell that it was missing. No program can mend this. The judge saw only the number, since no later version was published.
- **P53**, where a checkpoint's holders stayed away for 50 s, and twice where two disks were emptied. Known.
- **P61**, once. With a wrong MTU on one node, nothing was published for 100 s. That takes [18 s to notice in an attempt](bugs/leader-that-could-not-be-called-stayed.md), and the check's own clients
  ended every attempt sooner: they cancelled all 11 runs, and set some back by a withdrawal. So a steady stream of cancels can keep such a node in the runs. It is not new: with six more seeds the scene took 39 to 80 s, at 3af2d0b and here alike to within a second.
  Staged on four nodes, three times each with the fault on a follower and on the leader, a cancel every 8 s left no version in 56 s. Without cancels the run published after 18 s and 29 s, and with that node killed instead within 2 s.
  Withdrawals alone, every 4 s, cost at most 4 s more, since the run is guarded after the first. It is [open](bugs/cancelled-runs-hid-a-wrong-mtu.md), and its script showed it in 24 of 24 tries.
- **P59**, twice, and both times most likely by the check. A node panicked as it read a frame from its reasoning process. The search for erased terms had been reading from that node for 165 s, from the start of the attempt, which hung meanwhile, to within 3 ms of the panic.
  It reads deleted files by their descriptors' numbers, and one had probably gone to the new pipe. Staged at 3af2d0b and here alike, reading that pipe hung the run in 6 of 6 tries, and taking parts of frames aborted the node in 8 of 10.
  The search now takes a handle of its own and checks that.
  A second reader finds it as strict (it picks the same files, still reads one that the node closes meanwhile, and left a pipe alone that took the number before or after its first test), and the explanation of the panic well supported but not proven, since the record has that search reading the node's descriptors and ending with the panic, but not what they pointed to.
  That run had no faults after its first 75 s, so one more was added (seed 11301), which held.
  The other node got SIGKILL from outside, in the second in which that staging sent it to the ids of its own dead nodes. Ids were being reused, and memory had not run out.

**The requests behind the last fixes** were sent apart from that, to five nodes of 1 GiB amid 54 kills, pauses and stops of all. The row does not count them. No node took over 177 MiB.
- `erase` of a datatype with 60,000 literals left nothing, 17 times. Once it had to be repeated, as it asked after a stop of all nodes.
- A transitive hub with 500 links each way, beside a recursive rule along 600 links, was added, rebuilt and withdrawn. All 68 versions were exact.
- Of 36 audits beside 211 rebuilds, 22 passed with the right fingerprint. The others met a fault: 10 got 410 when they began again, as their version had been dropped, and 4 named copies on nodes that were away or had only just started.
- 64 slow senders lost no acknowledged batch, but still kept a quick one out for 30 s, since such a node has only 32 turns. So that fix is partial, and the rest is [open](bugs/slow-clients-keep-out-others.md).

## 3af2d0b
Three full checks of the release build, each with every profile. The seeds were 10101 to 10122, 10201 to 10225, and 10501 to 10525. The last two had every scene.
No answer was wrong, no batch that a disk still had was lost, nothing purged stayed, and no process panicked. `erase` held with 45 faults aimed at it.

- **P53** broke only where a checkpoint's holders stayed away for 50 s, and once where two disks were emptied. **P63** broke only in the scene of several old disks. Both in the known ways below.
- **P87**, by a script that a scene suggested. A small node that is down is [forgotten](bugs/catalog-memory.md) not only if all others restart, but already if three of five voters do and one of them then leads.
  A leader does not learn what its followers remember. In three tries 20,000 batches were taken where 1,300 fit, and the node came back to 161, 121 and 143 MiB of its 128. New, and since fixed:
  each node notes the rooms on its disk and tells the leader the least, and the script's 30 restarts no longer make any forget.
- **P60 and P90**, once by the judge, and the same stopped a scene in the first check. After `admin recover` a purge did not end, since a chunk of the lost side had come late and without its record.
  It named the nodes to start, as [documented](../docs/operating/lost-history.md). The scene now accepts that wait only if a node has, byte for byte, a chunk that only the lost side wrote,
  which was so in 15 of 28 further forks. It still demands the exact closure and the erasure after the restore.
  A second reader agrees that **the wait is right**: to delete the chunk could lose a saved batch (P15), to call the purge done could break P73, and three nodes were still away, so P60 did not apply.
  But **the changed scene was not as strict**: it no longer demanded that a run publishes meanwhile, or that the purge ends once all is restored. With both put back, in four forks with such a wait
  runs did publish, but one purge never ended (seed 10904). That breaks P60, and is [still open](bugs/purges-around-a-fork.md).
- **A needless refusal**, in 6 of 76 further forks, which the row does not count. The side that went on had purged, and the nodes that returned knew of that, but lacked a rewritten chunk. With a salvage of only their
  directories, `restore` said that the cluster "would still lack what a purge left" of a batch that it had. The first two ended their scene, as breaches of P90. It now does what the message says, and the other four
  gave the exact closure: three with a salvage of all directories, and one with `--accept-data-loss`. New, and [still open](bugs/purges-around-a-fork.md).

**Changed in the check.** P73 no longer excuses a file that the check has overwritten. The copies for P17 and P26 are counted at one instant: the disks are listed until two lists in a row agree,
and the files are held open. With a copy that moves all the time, the old look counted too few in 84 of 300 tries and the new one in none of 1,000. Ten batches that were saved with two copies were all caught.
The judge catches all 22 doctored records. One doctoring had changed nothing, as its `If-Match` happened to have that value already, and was corrected.
A second reader finds these as strict: the new look can count no copy that was not there, excuses faults for a shorter time, and again caught just the ten. So is the test that
[now shuts its socket down](bugs/tests-that-failed-by-chance.md): the node sees the same hang-up, and 0.2 carries out such a purge at the first try.

**Added as scenes,** amid load and faults: sectors of an erased chunk in files that stay, on nodes that run, miss the purge, crash in it or return with that disk; lost chunks without a trailer, before a purge,
after it, and after one by 0.2; a small node that is down while the catalog fills; a chunk that crosses a fork. All held. The first two fail at c78b474, as they should.
Their first drafts are not counted: a client cancelled the purge, or the scene waited for a purge while it kept a voter away from a cluster without a quorum.

## d20121f, 107fee6, 931016b and 5b4eb02
The seeds were 8011 to 8016, 8021 to 8026, 8101 to 8118, and 8201 to 8206. The third is the full check, with every scene. Its binary also had the fixes for
[tables of contents](bugs/tables-held-whole.md) and [lost chunks](bugs/unclaimed-chunks.md), just before they were merged. The others are selections, the second and the fourth
with debug assertions. The machine had a load of 100 to 400 on 32 cores, and no time limit was missed for that.

**Added as scenes:** lost history with a member away or removed, and then a purge, a salvage and a restore; the same rules on both sides of a fork; disks that are full for a moment
while large changes are kept; three backups at a time; copies of a disk that start elsewhere; `erase` of many triples and aliases amid faults and purges; a full catalog;
400,000 predicates; cliques by indirect links and under a key of seven; large answers that stay unread through six versions.

- **At d20121f** the new scenes showed the bugs that were then known, as they should: a lost chunk that went too early or outlasted a purge, a copy that kept its original out, large changes that went
  with a full disk, and quadratic cliques. So did those for rules (P1, P51), with seed 8031, which the row does not count. None of them showed once its fix was in. The random faults broke only P37, once, by a full disk.
- **P53** broke only where a checkpoint's holders stayed away for 50 s, and **P63** only in the scene of several old disks, in the known ways below.
- **P17**, once in 160, at 5b4eb02. The check found a chunk on two disks, but took 5.4 s to read them one after another. The status just after the acknowledgement shows the batch's 5 MB on nodes 3, 4 and 5.
  Then node 2's disk ceased to be full, and the next status has them there and less on node 4. So the copy most likely moved to a disk that had been read. The judge was not changed.
  A second reader agrees: **a race of the check's look, not a breach.** The check reads the disks in the order of their numbers, so node 2 before node 4, and all its requests stalled for nearly 4 s just after node 2 had room again.
  A spare copy goes after 2 s, once the others have been read back. Node 4 logged no damage, and no fault touched a disk's files then. The record has only the catalog's word for the copy on node 2, so the move was staged again
  with 40 batches, of which 20 moved. In 10,246 looks that read the receiving disk last, each batch was on three disks or more. One that read nodes 0 to 2 before the move, and the rest after it, found 17 on only two.
- **`erase`** held with 15 faults aimed at its list, its patch, its purge and its check, just after 28bca6d and at 5b4eb02. If all nodes are killed amid the list it fails with nothing deleted, and a repetition succeeds.
  Three flaws were new, and are [fixed](bugs/erase-needs-one-answer.md): a large node's list took a small node past its memory (P87), an alias of over 1 MiB gave 413 after the purge, and with a [full catalog](bugs/catalog-memory.md) nobody could be erased.
  Of a datatype's literals it still took 4 MiB at a time, and said so only after its purge. That has [since been fixed](bugs/erase-many-literals.md).

## 66464b9
The same selection as at ed5b709, with the seeds 7401 to 7411. P53 and P63 broke only in the known ways below.

## 4c9c3d2, ed5b709 and c78b474
The seeds were 7102 to 7148, 7201 to 7211, and 7301 to 7311 with 7321 and 7322. The first covers every profile, and a cluster of three. The machine had a load of 100 to 270
on 32 cores throughout, and no time limit was missed for that. No answer was wrong, no batch that a disk still had was lost, nothing purged stayed, and no process panicked. P59 and P71 now held.

- **P81**, once, at 4c9c3d2. A spoilt manifest stayed the last backup, so a plain `restore` failed. That happens if reading it back gives an error and not wrong bytes,
  as `storage-unread-manifest-stays-last` shows every time. New, and [fixed](bugs/spoilt-backup-writes.md) after c78b474.
- **P37**, once, at ed5b709. One disk was full for five seconds, and a step of 20,653 rows got 410 from then on. The judge names P36, as the closures were small.
  `promise-full-disk-drops-large-changes` showed it every time. It was still there at c78b474, but did not strike, and has been [fixed](bugs/full-disk-drops-large-changes.md) since.
- **P53**, only where a checkpoint's holders stayed away for 50 s, or two disks were emptied at once. Two nodes that were killed, paused or cut off for 20 s cost at most three rounds. Known.
- **P63**, only where all copies of a file were rolled back or lost: earlier versions and changes get 410, a run begins again, and without a batch's copies no version is published. Known.

**Added among the random faults:** updates that read and their retries; old uploads again, reordered or nearly the same; other updates under used ids; one upload to two nodes at once;
clients that hang up; partial bodies; `verify` after updates; a wrong MTU; one-way cuts in a ring; a restart with one node behind a firewall; a neighbour's disk; a file in the place of a folder; a missing history file.

**Added as scenes:** 27 forks that lose rules, purges, patches, replacements and withdrawals, where nodes keep running through `admin recover`, some with purges on both sides or an interrupted restore;
`admin recover` under load; two nodes away in mid-run; copies that cannot be read; a leader with a wrong MTU or a firewall for good.

**Mistakes of the check.** Seven early runs and one scene are not counted, since new clients were wrong. One expected a `WHERE` to see batches that wait, one sent a malformed URL, and one sent a purged term again.
They were replaced by runs with new seeds. One verdict was corrected: at ed5b709 the scene of P66 destroyed a holder's disk 40 ms into an upload, which left two copies. The judge has always
excused that for other faults of disks. In this scene and that of P64 it now counts that one disk, and demands the other two copies. Someone else found the new rule right, and the judge still catches all 22 doctored records.

## Broken at 59dbe3e
- **P53**, a run redoes at most three rounds when several machines fail. It begins again at round 0 if a checkpoint's holders are all away or have lost it. Known.
- **P59**, no panic. A child process aborted once, in the grid. No answer was wrong. Known.
- **P63**, several old disks cost only time. No version goes back any more, and no number is used twice. But with four disks of five rolled back, some batches have lost all
  three copies, and no later version is published. With five copies the same faults lose no batch. Two old disks can also cost earlier versions and their changes (410).
- **P71**, a copy that is damaged as it is written does not count. Five batches of six were acknowledged with two good copies. Known.

## Seen only at 30a47d1
- P30 (410 for the latest version) and P37 (large changes went early), which were known, and have been fixed since.
- A `MOVE` whose run was cancelled answered 200, emptied its target and moved nothing. The documents of 948f3c0 allowed that, so it is not counted above. 36a7977 fixed it, and the check now forbids it.
- P73, once: just after a purge, a live segment that had been set aside as damaged held erased terms. A second earlier the check had spoilt that node's files, which includes copying one over
  another. That is the likely cause, but the record did not say which files. It now does, and excused a file that it had itself overwritten so during that purge.
  That hid a real breach, which is now [fixed](bugs/purge-missed-misnamed-files.md).

## What was added to the check
- Among the random faults: `MOVE`, and `COPY` with `DROP`, of graphs whose batches wait; nights that add and delete under strata that share a class; a trickle of additions; RDF/XML, JSON-LD,
  Turtle and TriG; retries of old uploads during a restore; packets to the leader that arrive late; the removal of a seed.
- Stricter: a change of rules or a purge that got no answer must not take effect after a later one. A cluster that grows from one node must raise its copies by itself, and they are counted on the disks.
- Scenes: old, empty and foreign disks together; late rules, settings and purges; runs and purges under a trickle; `erase` amid faults; unread answers, wide queries and queries that are
  given up; lost history and its restore; cliques of 50,000. On 948f3c0 those for late changes, unread answers, wide queries and cliques fail, as they should. Those for the trickle and `erase` pass there too.

Nothing had to be changed for the cluster that now [waits for all its voters](bugs/timers-replaced-voters.md). The judge still catches each of 22 doctored records.
