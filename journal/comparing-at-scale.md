# Comparing at scale

**The problem.** On 48 machines of one core, [comparing 12 billion rows](where-the-time-goes.md) took 529 s, and the median machine was idle for half of that. Each sent 3.8 GB, read 12.1 and wrote 8.0.
To decode and hash a node's 250 million rows of the head takes about 25 s. The log had no steps, so the causes below come from reading the code, and were then counted on one machine. The leader now logs each step's times and bytes.

## The waits
| cause | now |
|---|---|
| A thread waited for the answer to each message of 2,048 entries, from a node whose one core was busy. That is 28,000 calls in a row for two threads. | Messages have up to 16,384 entries, and two may be under way to each node. A step ends once all have arrived. |
| It waited likewise for each chunk that it read, and for the three synced copies of each that it wrote. | Three are read ahead, and six written behind. |
| The head was shared out in advance, in equal parts, so all waited for the slowest node. | A thread asks for a task when it is free. It gets those on its own disk first, and then any. |
| All read the whole head once just to learn which chunks make a part, and waited for each other. | A node remembers the scopes of the chunks that it has written or read. That pass is left only for chunks that no running node knows. |
| The nodes were opened one by one, each after a round to the voters. The leader had eight new chunks read back at a time. | Only the locks are taken in turn. Two chunks for each node are read back at once. |

## The bytes
**The chunks of a part lay on all nodes,** since a chunk's copyset follows from its file's number. On 48 nodes a reader held 6% of its part, and fetched the rest twice.

| option | outcome |
|---|---|
| Read each chunk where it lies, and join the labels across the cluster | It needs no placement, and would share out even a single huge file. But it is a further round, of 6 bytes for each blank node, and a shuffled file would then send all its text. Dropped on paper. |
| Have the writer prefer itself as a holder | Written first. But repairs move a chunk to its copyset, so they would have undone it, with three more copies. |
| **Choose the file's number so that its copyset has the writer** | Built. The catalog and the repairs need no line. A node with over 1.5 times its share of the rows does not, so the disks still fill alike. With eight files or more, a file's chunks also share their other holders, which can then relieve it. |

What must still be fetched is kept in scratch, and so comes once.

**Every row with a blank node went to scratch,** 24 bytes on either side, in case its structure went on in another chunk. Few do. Now a structure is shaped at once, unless it is near an end of its chunk, or has a node that is only a subject or only an object.
If that guess is wrong, the chunk is read again. If over a quarter of a chunk is in doubt, as in a shuffled file, all its rows are kept as before.

**An entry takes 16 bytes between nodes,** for 24. The key keeps 38 bits, since subjects that share one are only summed together, and a sum keeps 72. The chance of a miss rose from 10^-15 to 10^-10, if all of 12 billion rows change.

| not built | why |
|---|---|
| Keep the head's sums from night to night | A first night gains nothing, and rows that go must still be found in their chunks. |
| Sum several neighbouring subjects as one | Only the order of a file says which are neighbours, and the head loses that order with each difference. |

## Figures
Eight real machines confirmed the causes before any of this was built in. At 1.2 billion rows comparing took 168 s: 24 to learn the parts, 88 to read them and 49 to pick, and each of the last two fetched 63% of the head.

The rest is from one machine with a load of 300 to 500 on 32 cores, so trust the bytes. It is one night of `generate --dump --triples 20M` in 16 files, on eight nodes of one worker and 2 GiB that share four cores. The builds are `fast`, and ran twice each in turn. All gave the same rows.

| | blank, before | blank, after | named, before | named, after |
|---|--:|--:|--:|--:|
| the comparison's steps, s | 3.4; 4.4 | 1.9; 2.4 | 2.7; 2.5 | 2.4; 3.1 |
| MB that a node fetches of the head | 15.0; 15.1 | 2.8; 2.1 | 3.4; 2.8 | 0.3; 0.1 |
| MB of entries that it sends | 12.2 | 8.1 | 35.1 | 23.2 |
| MB that all nodes write, with staging | 1,395 | 629 | 832 | 835 |
| CPU seconds of all nodes, with staging | 16.6; 17.2 | 14.6; 15.8 | 12.7; 14.1 | 13.2; 13.8 |

Each row of bytes is the gain of one change: the placement, the shorter entries, and shaping at once. **Without blank nodes the time has not changed here,** where a call takes no time and a byte costs nothing. What the overlap gains by itself was not measured.

- **A slow node.** With four busy loops on the core of one of four nodes, reading and picking took 4.5 and 6.7 s before, and 2.3 and 2.0 s after.
- **Four times the rows,** on four nodes of 1 GiB, took 9.9 s for 2.7. A node's peak was 201 MB for 178.
- **A comparison still takes about 270 ns of CPU for each row,** against a limit of about 100. Two thirds are reading the head, and one third is picking, which unpacks each chunk of both sides again. No symbol has over 12% of either.
  With huge pages, and freed memory kept for 10 s, the kernel's part halved, which is 13% of the whole. Nodes with under 4 GiB lack the memory for that.

## What is left
- A part is still read by one thread, so a release of one scope is not shared out.
- A fold keeps a chunk on its copyset, but a purge gives it any, and so does a change of the cluster's size. Such a part is fetched again, once each night.
- A node picks from its own files, and pairs its share of the hashes, however slow it is.
- A node that dies ends the comparison. Its files are sent again, and all steps are repeated.
