# One set through all places

## The problem
`erase` of 0.6 said `erased` while a person's rows stayed, and took rows of others. Some fifteen bugs had three causes.

- It had its own definition of a person's records, beside the filter's. That one never asked whether a record is shared, and counted no links *to* a node.
- Between the latest version, the drafts and the tags it carried names and records, but no keys, and waypoints only as hashes. Kept versions were not searched, although the purge then destroyed the last link.
- It did not read back what it had put into the filter. So a dump between two tries cut the links, and the second try found nothing.

## The design
**One function.** `query/closure/whose` feeds [the filter's function](whose-a-node-is.md) with the rows that it wants. It judges them twice, as if the answer were `keep` and as if it were `erase`. The difference is what is unclear, so no third definition exists.
Equalities from rules come as rows of `owl:sameAs`. A literal comes as text only if its predicate is a step or a key, so long values still take no memory.

**One set.** A *lead* is an alias, a record, a waypoint or a key, as text, with its owner. The command tells each place all leads, until no place adds one. The first ones come from the filter, by hashing the terms of all chunks.
Aliases are filed under the person too, as waypoints of a step that no path has. As records they would have made the filter take the blank nodes that hang from them.

**Today counts first.** The latest version and the drafts are searched alone, and then together with the earlier versions. The difference is taken by nodes; 0.6 took it by triples, and so blocked whoever had none today.
Under `--unclear keep` the doubted nodes are *spared*: the search begins again without the rows that lead to them, in every place. So a wrongly merged patient stays in the tag too.

## What was not chosen
| option | why not |
|---|---|
| One verdict over the union of all places' rows | A link that has been corrected looks like a shared record, and `keep` would then leave the person's own visit. Not built. |
| Kept versions only if the latest lacks the person | One row in a registry of consent would hide that the hospital has dropped her. Not built. |
| Every kept version | Built first. A curator who had just deleted a wrong `owl:sameAs` was asked about it again, and `--unclear erase` would have taken the other patient. Now a version that only edits have superseded counts only if the person is gone. |
| Asking about every record that only a tag has | Each visit that a source has since dropped would raise a question, though nobody else can lose by it. |
| Doubting an old alias only if today's places have it or the person | Built first, in 838727ad. It [took a discharged patient](bugs/erase-takes-discharged-patient-by-corrected-link.md). |
| Carrying the blank nodes below records | A tag in which the record is spared would still lose them. They are found again wherever their record is. |

A wrong guess: the date of a tag that has outlived a purge is not in the record of its closure once that is redacted. It is read from the version's own record.

## The test
`cli/tests/runs/erase_hospitals.rs` draws hospitals with aliases by key, shared addresses, wrong links, shuffled rows, patches, drafts, a tag and a crash of the command. Each runs on two clusters, which erase before and after the last night.
With 0.6, seed 1 loses the neighbour's address, seed 2 loses the neighbour from the tag, and seed 3 leaves the person's health number and results. Seeds 0 and 5 ask about a visit that is somebody else's today.

## Costs, and what is left
- An erasure asks each kept version too, which is two further requests by default. Those read no live batch.
- Once the filter has records of a person, each search of the latest version or of a draft hashes the terms of all chunks, once more if it finds aliases. That now holds for the checks after the block too. It has not been timed at scale.
- The verdict holds the text of nodes, which is a few hundred bytes for each triple found. The limit on their number is unchanged.
- `--unclear erase` takes an alias that a release has corrected within the kept versions. It is listed, and without that option the command asks.
- A link that is older than all kept versions and tags is not found, though a superseded release may still have it.
- Two people in different waves who share a record are asked about, although both go.
