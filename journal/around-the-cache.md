# Where a dense first run's bytes go, and writing around the page cache

## The problem
Nobody had measured a first run with 17 bytes of memory a triple since the formats changed. The target's machines have room for about 80 bytes a triple on their disks.
[On them](forty-eight.md) a third of the CPU time went into fresh memory, for the heap and the page cache alike.

## Method
64 million generated triples went to four nodes of one worker, each in a cgroup that also limits its page cache. We added up the blocks of each node's files,
with or without a name, twice a second. A preloaded library added up `pread` and `pwrite` by call stack. Every expected answer was right. The machine was crowded, and
most rows are one run, so bytes are firm, CPU times are good to about 5%, and wall times say little.

A small node is not a scale model of a large one. A node of 256 MiB leaves its worker 1.5 bytes a triple for data, and one of 4 GiB leaves 7.7. So there are two cases:
- **Small:** 256 MiB and all defaults.
- **Scaled:** `--memory 680MiB` within 384 MiB, 16 partitions a worker and eight portions. The worker then has the proportions of 250 million triples on 4 GiB. Its page cache is larger than there.

## The bytes, for a triple
From the first byte until the nodes were idle, before the changes below (c0fa6052):

| | 0.3, small | small | scaled | the least |
|---|--:|--:|--:|--:|
| three copies of the chunks | 17 | 13 | 13 | 13 |
| the run's own writes: segments, pending changes, spills, merges | | 45 | 26 | 16.7 |
| copies of the run's segments | | 26 | 19 | 16.7 |
| merges after the run, with their copies | 20 | 32 | 32 | 0 |
| **written** | **236** | **116** | **90** | 46 |
| **read from the disk** | **346** | **101** | **31** | 17 |
| **all disks at their fullest** | **137** | **52** | **50** | 46 |
| the fullest node, as if all were like it | 138 | 57 | 52 | |

Of the scaled run's own 26, the pending changes are 1.5, the quads that wait for their entries 1.8, and spilled messages 2.3.
Of the small case's reads, **the scrub made 31**, reading new chunks back 13, labelling, checking and sending new segments 26, and merges 14. Joins made under 5.
We had expected spills to be most of both.

## What was built
1. **The scrub's pause goes by what is on the disk now**, and not by what its last pass read. An empty node's first pass is no pass at all, so the second came a minute later, in the middle of loading.
2. **Portions go by the worker's memory.** The small case had two, whose messages spilled. With eight it wrote as much in all, since it had as many dictionaries to merge. That led to the next.
3. **Segments that hold only loaded terms do not make a stack tall** (`engine/state/store/merges.rs`). Merging them in the run wrote and copied every term a second time. In the small case the run
   then wrote 63 bytes and not 73, and read 21 and not 42; that trial also had the limit on small merges below. The same idea [failed before](writing-once.md), when a tall stack was merged whole.
4. **Copies of segments go around the page cache** once a node's files exceed its `--memory`, and so do the chunks that a run reads (`node/files/crowding.rs`). Such a copy is checked as it arrives.
   Reading it back had only ever seen the page cache. Chunks are still read back. Below that size nothing changes, because queries use both copies.
5. **An upload reads its chunks back around the cache.** It used to drop them and read them in again. This was not measured by itself.
6. **A merge takes at most a quarter of the free disk.** Its file has no name while it grows, and nothing asked whether there was room.

The fourth was a trade-off. The scaled case within 340 MiB, until publication, with both options in the commit "Try two ways of keeping copies out of a crowded page cache":

| | the nodes' system time, s | bytes read |
|---|--:|--:|
| through the cache | 13.8 | 21 |
| through the cache, and dropped after the sync | 11.3 | 21 |
| **`O_DIRECT`** | 11.1, 12.1, 10.8 | 22, 22, 21 |

(Nine of those bytes are the scrub of a node that had just been restarted.) **We had guessed that reads would fall, and they did not.** The gain is 2% of the run's CPU time.
We chose `O_DIRECT` since it touches no fresh page, which should count for more on the target's machines. That has not been measured there by itself.

## Against 0.3
The small case, from the first byte until the nodes were idle. The last column (two runs, just before 7e32336f) also has that day's changes to the operators and the allocator.
The runs were not made in turn. CPU leaves out the clients, and the seconds are from a crowded machine, so they show only that **twice as quick is not reached**.

| | 0.3 | c0fa6052 | now |
|---|--:|--:|--:|
| seconds until the version | 95 | 73 | 57, 60 |
| the nodes' CPU, s | 320 | 204 | 155, 152 |
| bytes written, for a triple | 236 | 116 | 108, 106 |
| bytes read | 346 | 101 | 45, 42 |
| all disks at their fullest; the fullest node | 137; 138 | 52; 57 | 60; 68 and 58; 65 |

**The peak rose**, in the merges after the run. By the code, the stacks that the run no longer merges count as urgent, and so do not wait until the parts of the last merge are gone. Between runs a large merge now waits however tall its stack is.
The table is from before that change. With it, one run had 54 bytes on all disks at their fullest, and 58 on the fullest node.

A rebuild right after the first run took the scaled case's fullest node to 85 bytes, and left 80, since the earlier version is kept.

## Tried without a gain
- **More partitions for smaller data.** With ample memory, 32 million triples took 44 s of CPU in nine partitions a worker, against 36.5 s in four, and a night 7 to 20% more.
  In the small case 16 a worker, with eight portions, saved the workers 14 s and cost the nodes 9. The rule stays.
- **Merging small segments in a run only up to 1/64 of their partition.** The scaled case took as long and wrote as much.

## Nights fill the disk faster than the first run
Each night of `--real-nights` adds 1.5 bytes for each triple of the base: 0.6 of chunks and 0.9 of closure. Its hashes and free text take 120 bytes a triple. In a row of nights, kept changes held
about 1 more. After twelve the disks had 77 bytes, and after the thirteenth 67, with `keep-changes 0s`. So thirty such nights need about 91, whatever merges do. No night's peak was over 2 bytes above its end.

## Left
- **The merge after a load in portions rewrites the whole closure**, which is a third of all bytes written. Sparing the first round's segment would save 13 bytes once, and cost every night a second large segment.
- The last portion's round writes 4 bytes of quads and messages that it reads again at once. To net and insert one partition at a time would save three of them.
- A new segment is read three times on its own node: for its label, for the check before it is adopted, and for its copy.
- The memory for segments goes to whatever comes first, which is the terms of the first portions. No rule reads those.
