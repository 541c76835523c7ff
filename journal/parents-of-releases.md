# A release follows its parent

## The problem
A difference was saved only on its base, but a whole release on any head. Yet a whole release is judged by the head too: whether it is the first and so ends the edits, and how much it loses. The scripts showed five ways for an old or misjudged release to take effect.

## The decision
Each release records its parent, and `Sources::follows_parent` is the one test: at saving, and for a draft's differences. A release that fails it at saving gets 503, and is judged again.

| case | options | chosen |
|---|---|---|
| A draft's whole release | Compare parents, or keep the three-way comparison | The comparison, which no flag now skips for a release. It also covers the drafts that 0.6 left, which have no parents, and lets the same file through. |
| A late try of an unchanged release | Record an empty batch under every id, or have the client name the head | The client names it, as `parent`. An empty batch would make a version of each unchanged night. |
| A late last part | Have each sender name the head, or note when the first part came | The note. The last sender would name the newer head. |
| A withdrawn `DROP` | Make the next release whole, or refuse | Refuse once the source has a later release, since until the next one the head would be nothing that was delivered. For what 0.6 left, the next release is whole. |
| A repeated patch | Look in the file for rows, or ask the node | The node, which counts what comes and goes anyway. |

`misplaced_difference`, `taken_after` and `misfit` were meant to become one check of the whole history. They remain, and restores do not use parents yet.

It costs a release two more reads of the catalog, and small whole releases are no longer saved in groups.

## The lists of graphs
`Sources` kept a head with three strings for each graph of each release, and most questions went through all of them. It now keeps releases by source, shares a list that has not changed, and indexes only where a graph comes or goes (`writes/releases.rs`).
That alone left a node at 1,395 MiB after 170 patches of 1,000 graphs with IRIs of 2 KB, since the log, the volumes and each fold hold copies of the records. So records that are read share an equal list too: 246 MiB after 300 patches.
The other option was to record only the graphs that a release gains. That is smaller still, but is right only while no restore puts a `DROP` beneath a release.
