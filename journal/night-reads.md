# What a night reads when the closure outgrows the memory

## Method
One node of one worker, 60 million triples, a cgroup of 1 GiB with its page cache, and a disk held to 60 MB/s and 2,500 requests a second.
A [real night](generator.md#real-nights) adds 750,000 triples and deletes 75,000. The first night after a restart is cold, and shares the
disk with the scrub, whose bytes are in its figures. The machine was very busy (a load of 15 to 120 on 32 cores), and most figures are from one run.
**Trust the bytes and requests more than the seconds.** The generator's 46 answers were right after the last night of each series in the table against 0.3.
`xrefs` has no expected answers after deletions, so its answers were not checked.

A preloaded library logged every `pread` with its stack, which gives each read a cause.

## The misses, by cause
A warm night before any change. The closure has 1,130 MB. *First* counts the pages that no earlier cause had touched.

| cause | calls | asked, MB | touched | first |
|---|--:|--:|--:|--:|
| index of terms | 1,400 | 101 | 101 | 101 |
| texts, to confirm old terms | 6,700 | 198 | 203 | 203 |
| quads | 4,700 | 135 | 139 | 139 |
| deletion: finding triples and suspects | 190,000 | 1,989 | 352 in its widest pass | 345 |
| deletion: joins, and triples of cliques | 127,000 | 787 | 289 in the widest | 106 |
| deletion: sampling degrees, with its tables | 31,000 | 66 | 102 | 62 |
| anti-join | 61,000 | 858 | 262 | 0 |
| joins and equality of the additions | 21,000 | 216 | 106 in the widest | 2 |
| the report | 72,000 | 980 | 361 in the widest | 9 |

We expected sparse look-ups that filters would spare. **A real night is dense.** A page holds some 1,600 entries or 850 hashes. One deletion in
800 triples therefore falls into nearly every page of the asserted triples, and the night's terms into every page of the index, many times over.
The index and the texts are asked for just once, and the entries by subject nine times.

## The limit
At these rates a request costs as much as 24 KB. Look-ups that lie closer than that should be a scan, and nearly all of a night's do.
- A cold night must read the index, the texts and the entries by subject once: about 760 MB without the quads, or **13 s**. It takes 25 to 29 s. Its 13 to 15 s
  of CPU hardly overlap with that, since the first passes only read and the later ones only compute.
- A warm night need read nothing if those fit the page cache, which had 820 to 950 MB. It reads 90 to 470 MB until it publishes, and is bound by its CPU.

The target has four times the data for a core and the same ratio to its memory, so these would be 53 s of reading with this disk. That is not measured.

## What was built
1. **Our own choice between seeks and a scan** (`store/blocks/ahead.rs`), with the kernel's turned off. This disk reads ahead 8 MiB, so the kernel filled the cache with entries
   by object that nobody wanted. A reader adds up what a scan would have saved it lately, and has the disk fetch that far ahead, up to 1 MiB, without waiting.
   The same sum with a call's cost in place of a request's decides how much to copy at once. It needs no list of keys, so it serves joins, queries and merges alike.
2. **A batch says what it will want.** The anti-join, the index and the texts know their keys. Once a read has had to wait, the next 8 MiB of their blocks
   are asked for together, with near ones joined. A read counts as having waited if it took 50 µs. `RWF_NOWAIT` would tell exactly, but not on every file system, and a wrong guess here costs only some advice.
3. **The newest segment is asked first**, and older ones only for what is left.
4. **The report** tells a retired triple by its amendment, and [estimates large nights from a sample](report-costs.md#large-nights).
5. **The scrub** read a file of 170 MB at full speed every few seconds during a run. It now waits nine times a file's share.

| warm night 2, until idle | s to publish | CPU, s | read, MB | requests |
|---|--:|--:|--:|--:|
| 0.3 | 42.8; 52.7 | 34.4; 37.4 | 3,985; 3,819 | 57,000; 61,000 |
| before these changes | 32.7 | 21.5 | 1,081 | 16,000 |
| with 1 and 2 alone | 26.8 | 21.8 | 734 | 26,000 |
| with all, on a store with borrowed quads and [terms numbered by frame](ids-by-frame.md) | 15.0; 16.6 | 17.9; 16.5 | 428; 265 | 6,300; 5,300 |

The last row mixes this work with a smaller closure, which now nearly fits. Steps 3 and 5 were not measured by themselves.

| 0.3 → now, until idle | s to publish | CPU, s | read, MB |
|---|--:|--:|--:|
| night 1, cold | 40.5 → 29.1 | 29.1 → 18.5 | 4,075 → 1,449 |
| night 2 | 52.7 → 16.6 | 37.4 → 16.5 | 3,819 → 265 |
| night 3 | 57.2 → 24.6 | 43.2 → 22.4 | 4,131 → 238 |

A later build, in which deletion searches once and a dense sample is a scan, took 26.3, 17.7 and 20.8 s, with 18.2, 19.1 and 23.6 s of CPU, and read 1,283, 684 and 194 MB.
The load was then over 200.

`xrefs` has twice the closure, and its night splits the giant cliques, which retires 15 million facts. Until publication it read 7.6 GB in 168 s before
these changes, and 4.2 to 4.4 GB in 113 to 143 s after them, on the same store.

## What it costs
- **More requests where the cache is short**: 105,000 against 52,000 for `xrefs`. We think that is because advice brings single pages, which are evicted one by one, so that the next scan asks for each hole.
  The requests average 20 to 40 KB, which is near what this disk does best. A disk with fewer requests for its bandwidth would do better if the holes were not kept.
- `fadvise` is 8% of a night's CPU, most of which the reads had before.
- The share of `store` in the CPU of small queries rose from 3.5–4.0% to 4.5–4.6%, with [the cache](one-cache.md). The nodes' whole CPU was 9 to 28% higher in six pairs, but that
  compared a release build with a less optimised one. It is to be measured again on a quiet machine.

## Options that were not built
| option | why not |
|---|---|
| Filters of triples | The anti-join touched no page that deletion had not. A filter of 10 bits a fact is half the size of the entries that it guards, and is read at random. |
| A filter of terms, or a compact index in memory | Old terms alone fall into every page of the index, and no filter spares those. An entry of the index has 38 bits, of which 23 name the term, so little can be left out. |
| Skipping segments that are older than a triple's ids | A new subject lies beyond a segment's last block, and already costs at most that one read. An old subject with a new object falls into pages that are read anyway. It would help a night without deletions. |
| Trusting a longer hash, and not reading the text | No answer may rest on hashes being distinct, and a hash long enough is larger than a packed IRI. Numbering IRIs apart from literals spares the literals' text instead. |
| Reading during the upload | The upload is 1.1 to 1.6 s of a cold night's 29, so that is the most it could gain here. It would pay over a slow link. |
| Announcing the keys of joins | They wait for about 900 reads a night, or 0.8 s. |
| An allocator that keeps freed memory for 300 ms and not 10 | Tried by its setting. Page faults are 9% of a night, and CPU fell by 8 to 11%. But night 2 then read 522 MB and not 265, and the peaks of memory were not checked. |

## What is left
CPU. Deletion's passes over the entries by subject open some 300,000 blocks each, at over a microsecond a block for copying, checking and finding its columns. Only fewer passes help. [A later entry](dense-nights.md) takes that up.

**Night 60 against night 5**, on 6 million triples with the default settings, side by side: the medians of nights 56 to 62 and of nights 3 to 7 are 3.7 and 2.9 s, or 1.28 times, and their
CPU is 1.44 times. The aim is 1.2. The graph has grown by two thirds meanwhile, and we have not found out how much of the rise is that, and how much the taller stack.

**The closure from before a rebuild** still stays for a week, unless the disks are short. We meant to drop the one step across the rebuild. But each of the week's earlier nights is a large step too, and
keeps the same old segments. Dropping them all would break the promise of seven days of changes. So a large step has to be written out as a patch before its closures go.
