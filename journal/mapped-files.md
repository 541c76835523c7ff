# Look-ups in batches, and mapped files

## The problem
A night opened two million blocks, each by a call to the system, a copy, a checksum and three searches of tables, and waited for each cache miss in turn ([the plan](half-a-night.md)).
In our profile of nights 1 and 2 (60 million generated triples, one node of one worker), opening blocks and searching their tables took 3.4 s of the worker's 11.6, and of 19.0 in all. No other part had a tenth.

**Method.** Profiles of `fast` builds with frame pointers, on a copy of one base, on an AMD EPYC (Zen 5) whose load was 40 to 300. The same code took up to a fifth more CPU from one minute to the next,
so trust the shares, and the [figures of a machine of its own](#on-a-quiet-machine).

## What was built
1. **A batch lists its blocks first** (`store/sorted_run/cursor/batch`), and prefetches each four blocks before its turn. The same list goes to the disk once a read has waited. `find_born` gives flags and birth from one search.
2. **The reasoning process copies blocks from a mapping** (`disk/mapped`, `store/blocks/mapping`), and checks the copy each time. A reader without a batch prefetches 3 KiB ahead while its reads lie close together.
3. **`Reader::read_under` reads many keys under any predicates.** It leaps through the table of first entries, opens only blocks that may have a key, and unpacks the values of a group only if one of its keys is wanted.
   It replaced three loops that sought each key: for a join's atom without a predicate, for the mentions of cliques, and for the index of terms.
4. **Blocks and files are hashed with AVX2 again**, by `twox-hash`. [One library](one-of-each.md#xxh3) was tidier, but the hash would now be a fifth of opening a block. The fuzzers have a stand-in for it too.
5. The anti-join searches a block from which it wants under 32 triples, where it unpacked all if the *mean* over all runs was 16.

| ms in the two nights | before | after | by |
|---|--:|--:|---|
| getting a block's bytes: call, copy, advice, clock | 2,000 | 950 | 2 |
| its checksum | 300 | 125 | 4 |
| suspects and their births | 1,330 | 545 | 1, 2 |
| the lost triples | 184 | 83 | 1, 2 |
| the anti-join of the additions | 533 | 386 | 1, 2 |
| the mentions of dissolved cliques | 354 | 220 | 3 |
| known terms and their representatives | 830 | 570 | 2, 3 |
| on `cohort`, 12 million triples on four nodes: look-ups without a predicate | 596 | 428 | 3 |
| the worker, on the generated graph | 11,600 | 9,470 with 1, 2 and 4; 8,050 with 3 and without false waits | |

## A mapping and a bad disk
| trap | what is done |
|---|---|
| A page can be evicted and read again between its check and its use. | No reference into the mapping exists. The copy is checked and used. |
| A bad sector or a short file raises `SIGBUS`. | The handler maps zeros over the whole file, and the copy goes on. It fails its checksum, and the block is read with `pread`, which gives the same error as before, or the right bytes. |
| A page fault may hang. | The copy is `watched` like a read. |
| A fault reads one page at a time, and a block may have two. | A file is read with `pread` for its first 32 blocks, and for 256 after each wait. So a cold night goes the old way, and a small update maps nothing. |
| Reading the clock costs a good part of a copy. | One copy in eight is timed. |
| The page cache does not give up mapped pages. | The terms are unmapped before they are dropped, and a whole file once a copy fails. |
| The system's peak of memory counts mapped pages. | A process that has mapped a file reports the most anonymous memory that it saw, twice a second and at each round. |

The plan had the process die of `SIGBUS`, and the node take that for a fault of the disk. The handler is shorter, says which file it was, and leaves the node as it is.

**A cold and dense night** (800 MiB with the page cache, 60 MB/s, 2,500 requests a second), once each:

| before → after | s of the run | CPU s until idle | MB read |
|---|--:|--:|--:|
| night 1, cold | 20.1 → 20.7 | 11.8 → 10.9 | 1,054 → 1,058 |
| night 2 | 11.7 → 11.8 | 9.7 → 9.1 | 345 → 484 |
| night 3 | 12.7 → 11.3 | 10.1 → 8.5 | 520 → 359 |

## The report
- **Predicates were compared by their text**, all of them, for every version. On `cohort`, which has thousands, that was 100 ms of a small update's 410. Now only those of the unshared segments are counted, by id, and only the 50 that are named are spelled.
  The node processes' CPU for an update fell from 276 to 198 ms, in one pair of runs, and the report of a night from 267 to 145.
- **Comparing two versions looked each changed triple up in both.** An entry's `AMENDS` says whether the shared segments had it live, so they are no longer read, unless there is an upper layer: 328 to 128 ms.
- The sizes of changed cliques took a search of a tree for each member, and now take one of a table for each part: 152 ms to under 20.

## The upload
For a triple of generated N-Triples a node took 340 ns: 48 to unpack, 18 to cut, 120 to parse, 37 for the two hashes, 62 to encode, and the rest for files and page faults. Of the parser's samples, 17% wait for memory, and the rest is spread over 580 instructions.
It now cuts the next 16 lines before it takes the last 16. The rows of a patch went one by one, and now go the same way.

| ns for a row, median of four noisy turns | generated | `cohort` | `xrefs` |
|---|--:|--:|--:|
| a patch | 371 → 218 | 275 → 164 | 285 → 172 |
| N-Triples | 202 → 180 | 160 → 159 | 154 → 158 |

So patches gain, and cutting ahead gains nothing that we could show. Whole uploads of N-Triples took as long as before. The limit of 115 ns is not met by anything here: the rival that gave it checks less, and compares without bounds.

## On a quiet machine
Release builds of e34fc626, and of the same with all of this entry and nothing else, three turns each, on 32 cores that ran these five clusters side by side. Nights 1 to 3 delete one triple in 800, and all answers were right.
The generated graph has 40 million triples and another seed than the profiles, and the shapes 12 million. Nothing was tuned on `taxa`.

| CPU until idle | three nights before, s | after, over before | a first run, over before |
|---|--:|--:|--:|
| generated, one node | 17.6, 16.4, 18.4 | 0.88, 0.91, 0.87 | 0.89, 0.99, 0.99 |
| generated, four nodes | 31.9, 30.7, 33.2 | 0.96, 1.00, 0.88 | 0.87, 1.00, 1.02 |
| `cohort`, four nodes | 7.8, 8.0, 8.5 | 0.97, 0.92, 0.90 | 0.90, 1.02, 1.01 |
| `xrefs`, one node | 9.2, 8.6, 9.8 | 0.86, 0.84, 0.82 | 0.95, 0.94, 0.97 |
| `taxa`, one node | 3.9, 4.0, 3.7 | 0.87, 0.90, 0.84 | 0.80, 1.02, 0.95 |

**That is 13% on one node and 6% on four, where the plan hoped for 30 to 35.** On four nodes the workers are under half of a small night, and the rest is rounds, calls and consensus. The first turn's baseline met a cold machine, so a first run is unchanged.

## Wrong guesses
- **A slow read has waited for the disk.** On a busy machine it has mostly waited for a core. A quarter of the time for blocks still went to `pread`, and `fadvise` ran on cached files, as it had before. A slow read now counts only if the thread has slept.
- **A search by subject would gain 20% on `cohort`.** The join searched by subject already. With thousands of keys and thousands of small predicates, nearly every group may have a key, so all are unpacked,
  and a binary search for each row is a quarter of what is left. Only an index of each subject's predicates would spare those blocks.
- **Look-ups are 25 to 30% of a night.** They were 23%, and about half of that is gone.

## Not built, and what stands in the way
| | |
|---|---|
| A checksum for each group | Prefetching, copying and hashing are 0.67 s of the two nights' 15. Half of that, or 2%, would cost a new format and 3% more bytes. |
| One table for first entries, headers and ends | A sparse look-up has up to nine misses in three trees. They are 0.45 s in all, of which one tree might save 0.2. |
| Fetching a join's matches ahead | A rule's table chooses the predicate for each row, so which keys will be wanted is not known. The blocks of joins take 0.3 s. |
| Mapping in the node | The report's reads are 1.3% of a night on `xrefs`. A thread that must not wait cannot use a mapping. |
| Comparing known terms while packed | 0.8% |

What is left is flat. The dearest function of the worker is the kernel's clearing of fresh pages (7.5%), and then the copy (4%) and unpacking a group (3.5%).
Passes over the data have to go, and those are the [deletion's](half-a-night.md).
