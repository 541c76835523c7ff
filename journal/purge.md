# Purge

## The problem
At 0.1 a withdrawn name was still on every disk and in a brand-new backup. With replacements, every superseded release stayed as well.
A term lies in chunks, in the dictionaries of segments (whose ids outlive its last triple), in bundles, in staged, incoming and damaged
files, and in the catalog's log, because reports name cliques. History files and manifests hold no terms, but they name old chunks.

## What remains: three ways, of which one was built
- **Export the version's quads as one new batch.** The version also holds batches saved during the purge, which may still be withdrawn,
  so it would take a version that nobody may see, and then a second rebuild. `explain` would name the new batch for everything.
- **Keep the rows of each batch that the version asserts.** The same flaw: a triple deleted before the purge and added again after it would
  stay in its old batch, and survive the withdrawal of the new one. And ten releases that share a triple would each keep it.
- **Work on the batches alone** (chosen). A row stays if no later row undoes it, which needs only the places of the deletions and clearings
  (`rdf/removals`). It needs neither the engine nor a closure. Batches keep their ids and order, labels are copied as text, and a chunk that
  loses nothing is not copied. If the deletions do not fit in memory, the first few are carried out and the step is repeated.

The cost is that one node does it. With five releases of 2 million triples and three patches that delete 1.5 million, on three nodes of
two workers and 384 MiB on a busy machine, the rewriting took 25 s in two passes, and the rebuild 2 s. Each node's directory went from
80 to 13 MiB, with the same fingerprint. Nothing larger has been measured. The chunks of a pass are independent, so their holders could share it.

## One command takes everything away
The first sketch swapped the chunks as soon as they were written. But `explain` and `verify` read the chunks of the version that is still
the latest, and a cancelled purge would have erased. So the new chunks wait in the catalog, where repair looks after them, and the
publication swaps them.

## Replacements wait
A replacement saved during a purge is in its version, so promise 6 says that what it cleared must be erased. But it can be withdrawn, which
must bring that back. Both hold only if it waits until the purge has published. The catalog cannot tell which patches clear, so all wait.

## The catalog's log
A snapshot on request would leave a gap: a node that had erased could be given a seat, and be sent the leader's old snapshot. So each seat
takes a snapshot as part of applying the purge, and again if a report arrives too late. The log of an earlier seat cannot be deleted,
nor replaced by a newer state, without changing what recovery may rely on. It is written again at the same position, without its reports.

## Rewritten and old batches must never be mixed
A rewritten patch no longer deletes, so beside an old copy of the batch before it the triple is back. That can happen in four places:
a backup that reuses the last one's chunks, a backup during which a purge publishes, a salvage that falls back on an old disk, and a
cluster that takes lost history back. Each batch's record names the last purge that rewrote it, and all four go by that.

The first rule for salvage was to refuse every old record up to the purge's last sequence number. That would have lost a batch from the other
side of a forked history, which has such a number too. Now such a batch is refused only if no rewritten batch has its number.

## A purge that stops
An outside check let a purge outgrow the disks. Its error advised withdrawing a batch, which the purge had made a 409, and the next run
published as if nothing were owed. We considered making that next run the purge again. But a purge makes all batches so far final, holds
back patches and needs room for a rebuild, so one that cannot finish would stop every night, and nobody would have asked for it. Instead
the cluster says that it is unfinished. That needs no new state: such a batch is marked as final, and names no purge that rewrote it.

## Erased, but still open
The same check read erased segments through `/proc` after the purge was `published`. The cache of open segments was tidied once a second, and
a merge kept its parts until it ended. The summaries of erased chunks, nameless files of hashes, stayed as long as runs followed each other.
Truncating a file before deleting it would reach every reader, but not a file that was collected earlier, and would destroy an operator's
hard links. So the store keeps a weak reference to each user of a file (`node/files/in_use`), and a node says that it has erased only when none
of a purged file is left. A large merge can thus delay the end of a purge.

## Found on the way
- `/readyz` trusted the node's own copy of the catalog about being up. A node that wakes from a pause has not heard otherwise yet.
- A paused node's copy of an old segment can arrive after the receiver has erased. The store now refuses it; without that the simulation fails.
- An outside check purged right after an update had been refused with 412, and found its chunk on three disks for two more seconds. A dropped
  job is closed only by a sweep, so the purge spared it. A refused upload now closes its job before it answers.
- A refused withdrawal, once allowed in the checker, counted as a request that might explain a batch being left out. The checker's own tests caught it.
