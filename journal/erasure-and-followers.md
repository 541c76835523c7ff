# An erasure reaches the followers

## The problem
`erase` put its deletion into the purge's own version, and a purge drops all kept changes. So the one deletion that must reach every copy was a 410, even for a follower that was
up to date. And the next delivery brought the person back.

## The deletion has a version of its own
Its `D` rows quote the person, so they cannot outlast the purge. A follower has to read them first. The cluster does not know its followers. Registering them would let
one that is dead hold up every purge, so the operator decides: `--no-purge`, or a pause of `--grace`. A waiting request is woken by the publication, so two seconds are the default.

## The step to the purge's version
The first version recorded an empty step if the purge's version listed no batch. But additions go on during a purge, which is a whole rebuild, so under load that never applies.
A patch needs the closure of the version before, whose files have what is to be erased.

| option | cost |
|---|---|
| Leave the additions to the version after | It breaks the promise that a batch is in the next version. |
| Compare the two closures before publishing | Their ids differ, so both are read whole, while the log is sealed and all writes wait. |
| Erase only after the step is recorded | The same reading, and publishing is no longer the one command that takes everything away. |
| **Rebuild without the additions, keep that closure, and then add them** | Chosen. One more attempt, and only if there are additions. |

Only the last was built. Its *stand-in* equals the version before, comes from the rewritten batches, and shares its ids and segments with the purge's version. So it is an ordinary large step,
which goes when it is old or a disk is short. It is all in the catalog, and works for datasets alike.

Under `.srl` rules there is no stand-in, since an addition can take a derived triple away, and the stand-in would keep that on the disks.

The simulation then failed for seed 2: it took any preview that is not a dataset's for a leak. It now allows the one that the route across the last purge compares, and also checks that each stand-in has exactly the facts of the version before.

The test with two clusters then found a leak. The choice had been made once for all closures, by the kinds of the waiting batches. So a deletion in a hidden graph turned a dataset's patch into a 410.
Now each closure decides for itself, and a batch records the graphs that it deletes from. Withdrawing a batch that deleted from every graph still counts against the datasets that have changed since.

## No purge without a wait
Take two clusters that differ only in the triple that is deleted and purged. Afterwards promise 6 leaves them the same files, so they give a follower the same answer. But its two copies need different rows.
So a follower gets those rows before the purge ends, or never. These ways around that were thought through, and none was built:

| option | why not |
|---|---|
| Keep hashes of the deleted rows | They confirm a guess at who was erased, and no reader of RDF Patch can apply them. |
| Keep the rows encrypted, under a key that only earlier answers had | Every past reader could bring the person back from a disk. A request with only `since` has no key. |
| Let the follower send its copy, or digests of it | That is an export with a comparison, which a 410 already asks for. |
| Register followers, and wait for each | Exact, but no follower of today registers, and a dead one would hold up every erasure. |

Nor can a node tell when the last follower has read. While no version comes, two pollers behind one proxy send the very requests that one quicker poller would.
Only a fixed time is exact, so [that is the rule](bugs/purge-cuts-off-slower-of-two-pollers.md).

## Blocking
A term's setting has its own copy of the key. A key derived from the cluster's secret would hide more from the holder of a backup, but a new secret would silently lift every block, and a cluster may have none.

Between `erase --no-purge --block` and the purge, a writer who withdrew a release brought the person back with the release before, and the purge then kept them. Withdrawing the erasure's own patch did the same.
To refuse all withdrawals of earlier batches would be simple, but after `admin block` no purge need ever come. So while any term is blocked, a withdrawal reads what its batch deleted, or what had filled the graphs that it emptied.

The fast parsers keep no positions. So a chunk's terms are hashed after parsing, and only a piece that is refused is read again, line by line. RDF/XML and JSON-LD are parsed in a sandbox as they stream by,
and get the term without a line. When `tessera ingest` has made the chunks of a file itself, it already sends the text after any 400.

The node's CPU time for an upload of a million triples, in a build that is hardly optimised: 1.13, 1.12 and 1.02 s with no term blocked, and 1.59, 1.63 and 1.60 s with 1,000. A release build was not measured.
With none blocked, nothing is hashed.
