# Where a dense night's CPU goes

## The problem
On four machines of one core and 4 GiB, with 250 million triples each, a [real night](generator.md#real-nights) took 85 to 102 s, where the median was to take 45.
The machines hardly waited for their disks. The worker had 60% of a machine (40 in user code, 20 in the kernel), and the node process, which also answered 50 queries a second, had 21.
Of the first night's 91 s, the upload took 9, loading 21, the deletion's rounds 35, and rederiving with the first insertion 17.

## Method
One node of one worker with 60 million triples and 1 GiB, [as before](night-reads.md#method), on a copy of one base, profiled with stacks. The machine's load was between 25 and 300, and the same
code took up to 40% more CPU at the high end. So **the shares below are those of profiles, from one night each**, and they say more than the seconds do. The generator's answers were right
after each series that was checked, and two nights of `lineage` gave the same fingerprint before and after the changes to the store.

## The limit
This is an estimate. A night changes 825,000 triples, and a first run takes about 1.5 µs for a triple, which would be 1.2 s. But the night is spread over all 270,000 blocks of entries by subject. To open one costs about 1.5 µs:
two thirds for the call and the copy from the page cache, and the rest for its checksum, three tables and its columns. A pass of scattered look-ups thus costs up to 0.4 s however few triples it wants.
A deletion needs four passes (the lost triples, the suspects, their reasons, and what comes back), and the additions three (quads, the anti-join, the joins). With the terms that makes **about 4 s. A night's run took 9.5.**

## What was found, and what each change gained
The profile was flat. No function had more than 5% by itself.

| found | changed | share before | after |
|---|---|--:|--:|
| The allocator gave memory back after 10 ms. | It keeps it for a second. The peak rose from 170 to 210 MB. | 14.5% | 6.5% |
| With any deletion, the additions' candidates were thrown away, read again from the quads, and all their terms' owners asked for representatives. | They are kept. A deletion makes no term an alias, so only those with an alias are made anew. | 5.6% | 1.5 to 2.2% |
| One alias in a partition sent all its additions through a sort of their terms. | A small filter of the aliases lets the others pass in order. | 1.8% | under 0.8% |
| The quick search for a reason tried only a list's first match. A popular course seldom has its one graduate student first, so all its students were then tried, in each of two rounds. | A long list gets up to 121 tries. The rule's work fell from 12.2 to 3.8 million. | 13% | 8% |
| Known terms were compared in the order of the stored ones, with four cache misses for each wanted one. | Two are gone, and two are prefetched. | 4.8% | 3.0% |
| A block of quads was unpacked whole for its one or two changes. | The triple is looked up in the block that lends it. | 4.4% (0.49 s) | 4.1% (0.31 s) |
| The report's sample read a block for each triple, twice. | It takes eight from a block. | 4.8% | 2.6% on `lineage` |
| Each block was copied once more, out of the reader's buffer or the cache, and each opening took two locks. | It is read in place. | 0.8% for the copy, 3% on `lineage` | under 0.2% |
| Rederiving looked up all of a subject's classes in the closure, and the input was searched behind every retired triple. | Only retired triples can come back, and only those with a clique can hide input. | night 3's run: 8.3 s | 6.8 s, with that hour's other work on joins |

Three more changes were not measured by themselves:
- **Owners answer all partitions' questions about cliques in one pass.** They made a pass for each partition that asked. With four partitions that does not show, and with 768 it would.
- **A deletion's segments are merged before the additions begin.** The generator's deletion has 42 rounds of falling size, which the usual rule never merges.
- **A block is cached after twelve passes and not four.** A night makes about ten, so the cache filled with blocks that had few reads to come, and took their room from the page cache.
  The worker's peak fell from 210 to 150 MB. Large fetches also go to the disk as one request, and a cold load's requests fell from about 550 to 200 a second.

## Against 0.3
The disk is held to 60 MB/s and 2,500 requests a second. Night 1 is cold, night 3 merges giant cliques, and night 4 changes the ontology. Once each, and not at the same load.

| 0.3 → now | s to publish | CPU until idle, s | read until idle, MB |
|---|--:|--:|--:|
| night 1 | 44.6 → 17.7 | 24.4 → 7.9 | 4,007 → 1,086 |
| night 2 | 50.4 → 7.2 | 28.1 → 8.1 | 4,008 → 291 |
| night 3 | 48.0 → 8.5 | 30.6 → 9.0 | 3,628 → 382 |
| night 4 | 49.1 → 9.3 | 32.8 → 9.8 | 3,852 → 370 |

"Now" includes that day's work on merges and joins. The other shapes were not compared with 0.3.

A cold night reads 823 MB of the closure's 900, which is 13.7 s of this disk, and the disk is busy all that time. The CPU of the later rounds comes on top.
The scrub took another 100 to 220 MB of that night, since it waited after a large file and not before it. It now takes about 35.

## Terms leave the page cache
The real machines read 2.8 to 4.8 GB a night, of a closure of 4.5. A night reads the terms once and then the entries ten times, and the two together are a third more than the cache holds, so each evicts the other.
Now a night that has read nearly all terms tells the kernel to drop them, if the node's closure is a quarter more than its `--memory`. With 800 MiB for the 60 million triples, which is about the real ratio:

| MB read until publication | night 2 | night 3 | night 4 |
|---|--:|--:|--:|
| left to the kernel | 631 | 650 | 714 |
| terms dropped | 316 | 314 | 337 |

The rule was switched by `--memory`, which was 768 and 660 MiB. The price is that queries find their terms cold after each night, which was not measured. And a machine with much more memory than its node
was given reads the terms again for nothing. Reading them with `O_DIRECT` would spare the copy too, but a slow disk would then lose its reading ahead, so that was not built.

## Without limits, on a quiet machine
Four nodes of two workers, 16 million generated triples, three turns of each build. These are from before [a stall of 100 ms](bugs/last-checkpoint.md) was mended, which this measurement found.

| s from the first byte | 0.3 | now |
|---|--:|--:|
| a plain night (nine of them) | 0.36 to 0.52 | 0.46 to 0.63 |
| deleting 0.5% | 1.70 to 1.80 | 1.30 to 1.47 |
| adding it back | 0.58 to 0.69 | 0.59 to 0.63 |

Deleting took 2.1 to 2.4 times as long as adding back. But two of the additions had the stall and no deletion did, and without it that is **2.4 to 2.7**, where the target is 2.5.
One update on this graph, with six nodes of one worker on six cores, took a median of 38 to 45 ms to add and **59 to 68 ms** to delete, where the target is 50.

## Wrong guesses, and options that were not built
| | |
|---|---|
| The flood makes the search for reasons dear. | It was the hubs. The second search did the same 4.3 million units of work in two rounds with very different suspects, which gave it away. |
| Filters, or an index of terms in memory | As [before](night-reads.md#options-that-were-not-built), old terms and deleted triples alone fall into nearly every page. |
| Reading during the upload | It would gain the upload's one second, of a cold night's twenty. |
| Fetching all entries by object while the worker computes | At most 2.5 s of a cold night, less the 1.3 s for what is not needed. It would be pure loss on a graph of literals, or one that does not fit. |
| Mapping the files | It would spare about 8%, but needs `unsafe`, and a damaged disk would be a signal and not an error. |
| Splitting a clique without dissolving it | The six giant cliques are about a quarter of a night at 60 million triples, but they do not grow with the graph. It remains the cure for `xrefs`, where 30,000 deletions retire 1.5 million facts. |

## What is left
- The changes to reading blocks gained nothing that we could see on `lineage`, whose run took 8.1 s of CPU before them, 8.2 after, and 7.5 with all the rest. Its 150 rounds may miss the earlier caching.
- At a billion triples a night retires ten facts for each deleted triple, where it retires six at 60 million. Deleted edges high in the class hierarchy seem to make the difference, and they also make the slow nights.
- Four nodes with 64 partitions need 16 s of CPU for the run that one node does in 6. That is the fixed cost of 87 rounds: their exchanges, files and commits.
- One update on 60 million triples spends 13% of its CPU in the workers and 17% on its report. Most of the rest is consensus, calls and files. A deletion still fetches its broadcast tables anew.
