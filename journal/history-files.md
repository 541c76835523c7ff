# History files: when the catalog rots, is lost, or goes back in time

**The problem.** Three failures of 0.1 (adaa883), each shown on real processes, had one root: only the voters' logs said which batches
exist, and only a restart read those logs.

- A bit flipped in each `catalog/*.seat` of a running cluster went unseen. At the next restart every batch was out of reach, though all
  its chunks were on the disks.
- With two of five voters rolled back and the only one that knew better five seconds late, the other four recovered at once. An
  acknowledged batch became a 404, its chunk was collected, and version 2 was published a second time.
- A sixth node without a vote had seen all of it, in memory only.

## Scrubbing the log
The log was in redb. A running database cannot be checked from outside: its cache answers reads, its free pages may hold anything, and
each commit changes the file. Loading a copy of it would have found only the damage that already matters. That was reasoned, not built.

The log is always read from memory, so it needs no database. It is now an append-only file of checksummed records
(`consensus/record_file`, e195d01), whose writer keeps a hash of all it wrote. The scrub drops the page cache, reads the file and compares, which
finds any flipped bit; the repair is the same rewrite that a snapshot does. A torn last record cannot be told from one that rotted while
the node was down. It counts as the one stale disk that recovery allows for.

## Where the record of a batch goes
Only the last was built.

1. **In the chunks**: the id and a number in each. A chunk is written before the batch is committed, so it cannot know its version, nor
   whether the upload succeeded, nor that it was withdrawn.
2. **A manifest beside the chunks, written before the commit.** It shows that the upload was whole, but not whether it lost a race for
   its id, nor its place in the order. Withdrawals and rules would need files of their own.
3. **Every node appends the catalog's own records to a history file after the commit**, and the client's answer waits until three
   machines have. Nothing uncommitted is ever in it, and a field that is added to `Batch` is in it without further work. It costs one
   more round of fsyncs for each batch or withdrawal, side by side, and a file that grows with the number of batches on every node.

The third (f72923b) also gave the other two things that were needed. The file says how far its node saw the log committed, so recovery waits when
the best log ends before that. And a node can compare the file with the catalog.

## Noticing a fork
The first design compared positions in the log, for which the catalog would have listed where each group of voters ended. That would
stop a cluster over a lost entry that only opened a job, and needs a second record of which forks an operator has dealt with. Comparing
*contents* needs neither: a node reports the batches, withdrawals and versions that the catalog lacks, and the catalog checks the report
again as it applies it, so a node that was merely behind stops nothing. The price is that a lost change of rules alone goes unnoticed.

The whole cluster stops, and not only the node that knows. The others would go on saying 404 to an acknowledged batch, knowingly.

Taking the batches back is a restore. A restore already awaits batches, answers 503 meanwhile, and numbers versions from above the last
one seen; it only had to accept a cluster that is not empty. Each recovery also skips a random number of job ids, or both sides of a
fork would have a file `17-0`, and one would replace the other.

The wait for the last voter is 30 seconds, which is a guess at how far apart machines boot. It is paid at each restart of the whole
cluster while a voter is dead.

## Rules are recorded once
At first each version's record held the text of its rules, which is 19 kB for `owl-rl`. Once every update made a version, a thousand updates
would have added 19 MB to each snapshot and each history file. A record now holds 16 bytes that name a rule set (`catalog/rule_sets`). They are
a hash and not a counter, because a salvage may read files from both sides of a fork, where a counter would have two meanings. The price is that
if a rule set's record is damaged on every disk, a salvage keeps no record of the versions from its first use on. It still keeps their batches.

## What the checks found
- The model has two new cases with two stale disks: five voters that all answer, and any voters with history files. Over 10,000 seeds
  each, 19,165 and 44,849 groups were founded and nothing was lost that should have been kept. Not waiting for the last voter is caught
  at seed 818, and ignoring the history files at seed 14.
- Wrong guess: that an acknowledgement could always wait for two history files. After `admin recover` on the last of three machines no
  withdrawal was answered, which `only_an_operator_goes_on_without_the_voters` showed. Only machines that are up count now.
- All seven tests in `cli/tests/storage/catalog.rs` (now also `lost_history.rs`) fail at 0.1, as do the five new scenarios of the fault suite.
- Not measured: what the extra fsync adds to an upload on real disks.

## Three losses that an independent check found
**Ready too early.** A node on an empty disk was ready once it had told the catalog what it lacked. Replacing three disks in turn over a
10 Mbit/s link lost 27 of 60 batches. Three meanings of "ready" were weighed, and the last built:
1. No file is short of copies. Then one dead machine, or one rotten file, takes every node out of service.
2. The process has once had nothing to fetch. That forgets the debt at a restart, and misses chunks that another node is to fetch.
3. The catalog notes the chunks that a node came back without, until each is on its machine or on enough others. Only `/readyz` looks at
   that. The node is up meanwhile, as it must be to fetch, and three machines could not take batches without it.

**One witness, one file.** The only node that knew of lost history knew it from one file. With a bit flipped there, or the file gone or
old, the batch stayed a 404 and the node collected its last chunks. Its log of the catalog had the batch too, but a log does not say which
of its last entries were committed: a deposed leader's would stop a healthy cluster. A durable commit mark would cost an fsync before each
acknowledgement, and serve only voters. A second copy of the history file costs the same fsync and serves every node, and salvage too.

Chunks are evidence of their own. Only a committed job makes files, and the catalog now remembers the job ids that each recovery skipped,
so a chunk with such an id shows that committed entries were lost. It is never collected on that catalog's word. It raises
the alarm if the disk's history files are not whole and alike. At first the disk also had to be known as a member's, since another cluster's
`files/` must not stop this one. So a witness that had lost both `history` and `catalog/` kept silent. Each file's trailer now names its
cluster, in 32 bits that the length gave up. A marker file would be lost in the same ways as the others. Job ids from a random start would
tell clusters apart too, but make every file's id in the catalog 6 bytes longer.

**Salvage passed over damage.** Damaged records were dropped unseen, and "23 of 23" counted what was left. Records are in the order of the
log, so a damaged one is no later than the next, and any whole file that reaches that far has it. Without one, salvage fails. Gaps in the
sequence numbers were rejected as evidence: a cluster restored from a partial salvage has them for good.

## When both sides of a fork have purged
A purged patch no longer says what it deleted: that shows only in what is left of the earlier batches. Salvage and restore took, for each
batch, the chunks of the purge with the higher version. But both sides number their versions alike, and each had erased what the other had
not. So a lost patch removed nothing, and `verify`, which trusts the batches, passed.

Refusing such a restore would have been safe, and left the operator a choice between two losses. Instead both now keep the quads that *every*
purge since the fork has left (`rdf::Survivors`), which is exact, as a purge only ever takes rows away. It holds one batch's quads in memory,
at 16 to 32 bytes each. The fork is where two records of one version differ. Three more faults turned up on the way:
- If the lost purge's chunks of a batch were on none of the salvaged disks, the restore went on in silence. They are now reported as lost too.
- The next backup reused stale chunks if the last purge kept its number. The restore's version now counts as the purge.
- Salvage took the cluster's own unpurged batches, which lie between rewritten ones, for old records of a purged batch, and left them out.

**The witness did not rejoin.** Epochs are ordered by a count and then by chance, and a group founded on old disks knows nothing of the lost
one's. When the lost one ranked higher, its node refused to vote in an "older" group, and at the next restart took the whole cluster back to
the lost side. A quorum that answers proves that its group was never succeeded, so the node now drops that log, once it has reported. Founding
a higher group instead would need nearly all voters, just when some are likely to be missing. Clocks in epochs would only make it rarer.
