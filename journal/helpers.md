# Nobody waits for the slowest sender

**The problem.** Each of 48 machines of one core sends its five files to its own node. In a night at 21f3c8a3, half had ended after 121 s, nine in ten after 188 and the last after 232, and the cluster was 29% idle.
That last machine then had to pick from all its files, and to lead the release. On 200 machines it was 82 and 164 s, and the last sender was the Raft leader.

Nearly all of the slowest were nodes that also sent large segments meanwhile, which merges now put off. But the others still took 83 to 135 s, and files and senders may be as uneven as a publisher likes.

## What is shared: whole files
A row costs about 450 ns there, of which 100 are unpacking. Its 11 compressed bytes cost 60 ns on each side of the network.

| option | outcome |
|---|---|
| The owner unpacks, and sends pieces of text | 150 bytes a row cost more to send than to parse. Not built. |
| A helper gets the compressed file, parses its second half, and sends the hashed pieces back | A zstd stream cannot be entered in the middle, so both unpack all. On paper the file ends 15% sooner, for twice the CPU. Not built. |
| The same, and the helper keeps its half | 28% on paper. But a label means one node in the whole file, so structures would have to be joined across nodes. Not built. |
| The owner hands over what it has staged, and the decoder's state | Not built: it is a second format for all of staging's state, to save part of one file. |
| **A whole file goes to an idle node, before it has begun or a second time** | Built. A file already counted wherever it lay, so the comparison, a repeat and the filter needed no line. |

So the end cannot come before the first idle node has staged one more file, and **one huge file is not shared out.** It only goes to a node that is much quicker.

## Who carries it, and who decides
| question | option | outcome |
|---|---|---|
| How does a file get there? | the client sends it to the other node | It spares one hop on the loopback. But the client may not reach that node, and must not show its token at an address that its user has not named. |
| | a message with all that staging needs | It would repeat each check of the route, and could not pass on the lead, whose tests are closures. |
| | **its own node passes the HTTP request on** | Built: `http/relay`. It costs that node 1.2 ns a byte here, which is 5% of staging it, and the helper nothing that could be measured. |
| Who knows that a file is late? | the node, with all requests open and waiting | A proxy ends a request that stalls for a minute. |
| | **the client, from how fast its files are taken** | Built: `commands/ingest/sharing`. It also has the file, should a helper fail. |
| When? | at once, by the nodes' speeds | Speeds change by the minute, and a node whose sender is still hashing looks idle. That is likely to be the slowest. |
| | **once a node is idle** | Built. The slowest nodes have the longest time in which to find one. A node that has had no file helps a release in parts only after 30 s. |
| Who finds the idle node? | one node keeps a board | 100 calls a second on 200 nodes, at 0.45 ms each there. |
| | each asks some by chance | The first idle nodes go to senders that are hardly late. It is kept for nodes that have said nothing. |
| | **a node says so with its last file, which all hear of anyway** | Built: `release/helping`. A sender waits up to 4 s to claim it, the longer the less it would gain. |
| Move a file that is under way, or send it twice? | **twice** | A wrong estimate or a lost helper then costs only the passing on. The first to be staged cancels the other. |

A node that mostly waits for its sender looks for no helper, so a slow link gets no further streams. A sender begins its next file once the last is sent, and not once it is staged, so its node does not look idle between two.

**Room.** A night took 3.8 GB of staged files on each of those machines, and 2.5 more to compare them. A helper takes a file only if three fifths of all that it would then have staged stay free. With 8 GB that allows one file.
A helper that ran out later would give up its own sender's files too, whose command has ended. So the rule errs towards the slow night.

## Figures
Twelve nodes of one worker, each in a cgroup with its sender, at 0.58 to 1.25 times 8% of a core. A file has 3 million rows with blank nodes, and takes about as long as on the real machines. Only staging was timed, once each,
with `fast` builds of 21f3c8a3 and 443f3438 in turn, on a machine with a load of 300.

| s: the mean sender; the last | before | after | files passed on |
|---|--:|--:|--:|
| five files each | 144; 257 | 138; 167 | 3 |
| two files each | 60; 108 | 57; 84 | 1 |
| one to five files | 73; 157 | 57; 88 | 8 |

**The aim of 15% over the mean is missed here,** with 21% and 48%. The slowest node needs 50 s for a file, and the first helper is free after 115 and 43 s, and then needs 23. The buffers between client and node
also hold a fifth of such a small file, so the next one is begun on the slow node 10 s early. Of a real file they hold 2%. The CPU of the two builds differed by up to 20% from noise alone, so the fall of the mean in the first two rows shows nothing.

### On 48 machines
c75df4cb had two files of 32 million rows for each machine, which is the share of 200 machines, and the hardest case for whole files. A file takes 11 to 21 s.

| s | half; 90%; the last | files passed on | why the last was last |
|---|--:|--:|---|
| first load | 26; 33; 47 | 4 | It would have needed about 66 s, and passed on both its files. Its helpers waited 40% of their time, since it still staged one of those itself. |
| night | 29; 36; 42 | 1 | It began its second file 2 s before the first node was idle, and that file was not sent twice. |

- Passing on costs the slowest machine 25 ns a byte, against 100 to stage it. Staging's threads have since got a lower priority, so passing on comes first.
- We had allowed a helped file 1.25 times the time and 2 s, and a wait of up to 4 s to claim the helper. For a file of 11 s that is all of the gain. Helped files took at most 1.1 times as long unless they waited, so it is now 1.2 times and 1 s,
  and the wait is at most an eighth of the file's time. A new file also looked quick for its first seconds, while the buffers filled, and now begins with the speed of the last. These were not timed.

## The lead
We had thought that the leading node had too much to do in all steps. With 100 local nodes and 10 million rows it had not: 0.5 s of CPU more than the others, a second to open them in turn, and under 0.5 s from the last chunk to the answer.
On 48 real machines a night's saving took 2 s. The 68 s on 200 were [mended before](shared-steps.md).

**A first load's saving took 14 s, and that was the leader.** It was the slowest machine, and never idle, while the holders were 80% idle: it made 23,000 calls of 8 MiB each to have the copies read back. 200 machines would need as many.

- A call now has a 32nd of its holder's bytes, up to 32 MiB, which makes about 6,000. Larger ones would let a sound but slow disk pass for silent. This was counted, and not timed.
- Among eight nodes or more, one that has staged more slowly than most, or leads the voters, passes the last list on to the quickest other. If that fails, it leads after all.
- Reading the copies back while the last nodes still write was not built. It would save 1% of a first load, and the check would no longer be the last thing before the commit.

## Staging's CPU: no gain
Of a night's staging on the real machines, parsing has 22%, unpacking 12%, copying and zeroing memory 6%, and the client 4 to 5%, most of it for reading each file once to name it.

- **Parsing 128 KiB at a time, as it is unpacked,** was to keep the text in the core's cache (4f72864c). Against the time to hash the same rows, reading and parsing took 1.94 and 2.05 for 2.07 and 2.04. With a first load's pieces of 32 MiB it was 2.17 and 2.13 for 2.43 and 2.31.
  That is 1% of a night's staging, and would move parsing out of the count of busy cores, so it was taken out.
- Naming a file without reading it first was not built. Its labels have the scope of its name, and a repeat must give the same ones.

## What it costs
A sender's files may now lie on nodes that it has not named, so the loss of one node can cost the parts of several senders. A bad line in a file that was passed on is reported only once its own node has read it too.
A token that is confined to datasets gets no helper: the answers depend on the last large file, which may be another's. It had one at first, until the test of twin clusters asked about the route.
A request that is passed on is in the audit logs of both nodes. A helper keeps one copy of its files' chunks, up to five thirds of an even share.

## A patch to a source of 1,000 long graph names
It takes 0.1 s at first and 0.35 s after 40 patches, of which 60% is decoding volumes. Each patch's record repeats the 2 MB of names, so a few fill a volume, a node keeps four volumes decoded, and several steps of a patch read all records since the last fold.
A cache of the head's records (a42aaeb8) served only one of those steps, gained under a fifth, and was taken out. The mend is a record that names the list of its base, which changes the format.
