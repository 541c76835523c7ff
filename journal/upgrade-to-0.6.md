# Upgrading real data to 0.6

## The problem
0.6 gives old batches a new meaning: a replacement becomes a source's release, and what followed it becomes an edit. The tests' old directories have some dozens of triples each, so none
had met a real ontology's blank nodes, or a night of dumps on top of an old replacement.

## Method
Three nodes of 0.3 (be36735e), 0.4 (80cea84b) and 0.5 (cb474036) each got about 300,000 triples: LUBM, UniProt, BioPAX and the wine ontology as plain files, and five replaced graphs with blank nodes
(RO, PATO, OBIB, a generated dump of 100,000 triples, and donors). Two graphs then got a second release, a donor a correction, and one batch was withdrawn. One was left waiting.
0.4 and 0.5 also had an archive, a dataset, a tag, a protected graph, and an open draft with a release and an update that reads.
Each story ran twice: with two erasures, one of them without `--block`, and with none. An erasure purges, and so hides the old batches from the new code.

| after | compared | with |
|---|---|---|
| opening the directories, and again after the rebuild | the closure, the quads, the dataset, the tag and the draft line by line, labels included; the fingerprint; the sizes of LUBM's answers | what the old release gave |
| restoring the old backup, and the old archive | the same, less the tag | the cluster that was upgraded in place |
| a night with three unchanged sources, the dump now in four files | the same | before that night |
| a night with three changed sources, and the old draft's publication | each graph, with blank nodes alike; the fingerprint | the files less the erased and with the correction; the old release's `reason` on the asserted quads |
| a purge, a backup and a restore | all of it; then one more release | before; the erased stay out, and the correction holds |

**No comparison showed a fault.** The nights ran both on the upgraded directories and on the restored backup.

A second, smaller story ran one job before and after the upgrade, with a token of the old release, under `owl-rl`, `owl-el` and `.srl` rules. It has plain files with blank nodes, OBO, a patch and an ontology with an import.
It went from each release straight to 0.6, and from 0.3 through 0.4 and 0.5. The repeated job changed nothing. A changed import gave just its two rows, and a dropped one was emptied.

## What a user meets
- The erasure that the upgrade asks for purges, and a purge erases the texts of a draft's updates. That draft then needs `--if-match`. The step now says to publish open drafts first.
- A restored draft builds on the restored version, with the batch that was waiting. In place it keeps its base until `run --draft`. We first took those three triples for a fault.
- A tag does not come through a restore, as the manual says.

## The manual of 0.5
All `sh` blocks of its 20 pages with such blocks ran against 0.5 and 0.6, less `bench` and `query-load`. Three commands fail that did not, and the changelog has their steps:

| command | now |
|---|---|
| `erase` of a donor to whom samples link, twice | exits with 2, and asks for `admin owns` or `--unclear` |
| `echo 'D ...' \| tessera ingest - --patch` | needs `--unframed` |

The others print the same, but for `# end` in pipes, a line end after `ASK`, and further columns and rows in reports.

## Formats 7 and 8
A backup of 0.1 was in the tests, but none of data format 8, which no release had. We built 29ef0f3 for one, with a purged patch, two replacements and a waiting withdrawal. It restored at the first try, and is now a test.
