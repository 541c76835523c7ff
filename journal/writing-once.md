# Writing a segment once

## The problem
Where data outgrows the memory, a first run wrote 32 GB to keep 7.7, and at its fullest the disk held twice the result.

To see who writes, we preloaded a library that adds up `write` and `pwrite` by call stack, and sampled the blocks of all files, with
or without a name, four times a second. The case is 24 million generated triples on 2 workers with `--memory 768MiB`. The workers then
have about 6 bytes a triple for data, as they do with 255 million on 4 GiB. The limit is the result itself, 680 MB, written once.

| MB written in the first run | before | with shared scratch files |
|---|--:|--:|
| entries that spill | 374 | 363 |
| terms that spill | 129 | 130 |
| quads, sorted and netted | 134 | 128 |
| merges during the run | 378 | 402 |
| messages and chunks that wait | 520 | 500 |
| the segments' files | 686 | 68 |
| a background merge that began before the end | 79 | 37 |
| **all, with the rest** | **2,375** | **1,737** |
| calls | 447,000 | 22,000 |
| **the fullest disk,** with 127 of chunks | **1,433** | **795** |
| at the end of the run | 807 | 796 |

We had guessed that loading's temporary files made the peak. They made a lower one, of 916 MB. The real one came at the very end:
a part that had spilled was copied into its segment's file, but the worker went on reading the scratch file, so both stayed to the end.

At 17 bytes of `--memory` a triple (the same triples, one worker, 384 MiB; once each, side by side, with all answers right):

| | before | after |
|---|--:|--:|
| MB written in the run, to keep 630 | 3,362 | 2,246 |
| calls | 787,000 | 37,000 |
| MB that reached the disk, with a page cache that was not limited | 1,531 | 1,344 |
| the fullest disk, MB | 1,772 | 1,240 |
| CPU, s: user; system | 57.4; 21.1 | 58.5; 18.8 |
| MB written after the run | 332 | 217 |

Fixed costs leave this worker far less for data than a large one has, so it makes many passes. Its peak is a merge late in the run, as
[below](#what-failed-putting-off-the-merge-of-the-first-round). Outside that merge, no sample was above the final 756 MB. CPU did not
change: the writes were never much of it. All figures here are from before blocks were delta-coded.

## What was built
1. **The scratch file becomes the segment's file.** The [container](segment-container.md) lets blocks lie anywhere. So the parts of one
   segment spill into one nameless file (`store/scratch.rs`). The writer gives that a name with `linkat`, and appends the parts that are
   elsewhere, the pages and the directory. It still reads and checks each block that is there, because a file's label must be of what was
   meant, and not of what the disk holds. If the file cannot be named, or holds anything else, it is copied as before. Background merges
   take the same path. This is all of the fall in bytes, and removes the last peak.
2. **Writes of 256 KiB.** A merge made a call for each block, of 0.7 to 2 KB. This is all of the fall in calls.
3. **A file of spilled messages for each partition**, and a new one every 16 MB or more. One file for all went only with its last message.
   The peak of loading fell from 916 to 594 MB, of which part is that a merged segment no longer waits beside its copy.

## Options that were not built
| | why not |
|---|---|
| Copy as before, then switch the worker to the new file | It mends the peak, but writes as much, and the worker would have to swap segments under its readers. |
| `copy_file_range`, or a clone of extents | On ext4 it still writes every byte. |
| Punch holes where messages have been read | Small messages share their pages, and some kernels write out dirty pages before they punch. |
| Pass the shared file as an argument | Every writer and every `spill` takes a directory, in three crates. A scope on the thread, as for the tables' scratch files, left them all as they were. |

## What failed: putting off the merge of the first round
Loading makes a segment for each portion of terms. Those make the first round's stack tall enough to be merged, entries and all, which
is the 400 MB above. A look-up of triples passes over such segments, so we stopped counting them (96dbf6ec). The run then wrote 2,025 MB and
not 1,737, and the fullest disk was 1,426 MB again. The stack became tall a few rounds later anyway. By then the merge was larger, and its
parts had their files, which stay until the checkpoint that replaces them. So a late merge in a run can still double the disk for a moment.
One that took only the segments of like size, and left the first round's alone, might avoid both.

## Left to do
The messages are now the largest part: terms on their way to their owners, chunks that wait for ids, and changes on their way to be
sorted. They spill because all of the input goes through each step before the next begins. Only loading in portions removes that.
The tables of a segment that has been written stay in memory or in scratch pages, though its file has them too.

## Later: no merge of the whole stack in a run
A tall stack now has at most its newest fifth merged (`bulk_of` in `engine/state/store/merges.rs`), so such a merge adds at most a fifth
to the disk. The older segments wait for the background merges, which take a few partitions at a time. In a model of 2,000 equal
rounds the stack stays under 80 segments. [More partitions](partition-count.md) also make a dense round one pass and not several.
Neither was measured in a dense run.
