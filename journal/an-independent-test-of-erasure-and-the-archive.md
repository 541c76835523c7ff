# An independent test of erasure and the archive

A tester who had written none of [the filter](the-filter.md) or [the waiting archive](waiting-for-the-archive.md) used both from the manual, on one and three nodes.
Each scene planted a canary, and then searched the exports, the disks, the backups and the buckets for it.

## What broke
The filter itself held. Each of these faults was at the edge of what counts as the person's.

| scene | what happened | now |
|---|---|---|
| A tube is `owl:sameAs` a barcode, which has the result. | "erased", and the result stayed. | Records and unclear nodes go with their aliases. |
| The next release says `:ada owl:sameAs :new`, or has the blank alias that `erase` had taken. | Only that row was left out, so she was back. | A further pass gives such nodes her marks. |
| The next release spells her IRI as a string. | It came in, with its record. Only strings that the erasure had met were blocked. | The filter also looks up the IRI that a string spells. |
| Her tube lies in a blank box, which holds the blank tubes of others. | With `--yes`, the box and the others' results went, and again from every release. | Such a node is unclear. In a release it stays, unless the answer was `erase`. |
| A draft has rows of her record, and not its link. | "erased", and the draft kept them, and could no longer be published. | Records, like aliases, are looked for in every draft. |
| A result for her tube comes while the command waits for "yes". | "erased", and the result stayed, without a link. | The command searches again once it has blocked. |
| She is blocked, a release cuts the link of an unclear node, and then `erase --unclear erase` is run, as the manual said. | "erased", and the node stayed. The same file again was "unchanged". | `erase` names that release and says "purged". The same file is then saved anew. |
| A record is the name of a graph. | "erased", and the graph stayed. | Its triples are listed, and the command says "purged". |
| After the upgrade, one `erase` repeats a purged and an unpurged erasure of 0.5. | It exited with 2, as the manual said it would, and had blocked only the first. | It blocks both, and purges. |
| The cluster leaves its archive within five seconds of a restart. | The archive was not told, and so vouched for old disks. | It is told unless its claim is from other addresses. |

## The choices
**Shared blank nodes.** To keep them always would leave a result that some report also links to, and nothing would lead to it afterwards. To take them always was the loss. So they are unclear, and a record's entry in the filter has the answer too.
A blank tube that says `:patient :ben` has no link from outside, so the first step of a path counts as one. A record that two people's paths lead to still goes: the operator has said that it is hers, and the patch shows it.

**Nodes that a release has cut loose.** The batch could have kept their names with the person's hash. That would put a list of her records into every backup. To drop them unasked takes an erased doctor's new patients.
So the batch keeps only their number, and `erase` cannot tell whose they are. It warns only for a term that was blocked before the command, so another person's first erasure still says "erased".
A release is saved anew only if that number has fallen. A first idea was to do so whenever the filter had changed, but each erasure would then have turned a quiet night into a new release.

**`owl:sameAs` in a release** counts under any rules, since the publisher has said it. It costs one more reading of the release, and only in a night that has such a row.

**Strings** count only for terms that `erase` has found. `admin block` blocks terms, and knows no aliases. One test had asserted that an edit may add the string after an erasure, against the guide, and now adds another string.

**The second search** could have been left to the check after the purge. By then the links are gone, and the check knows only the person's names. Under two senders of releases and a node killed in each erasure,
three of six erasures also failed that check, honestly, because a release had come between the search and the block. With `--yes` the command now starts over before it deletes, and six of six succeeded.

## What held
| | |
|---|---|
| later releases | Turtle, N-Triples, gzip, N-Quads, TriG, RDF/XML and JSON-LD, live, in a draft and in a dataset, with a node killed before each. Three files with 500,000 triples in all as one release, with a record spread over all three, then backed up, salvaged and restored. |
| edits | `PUT` and `POST /store`, a plain file, and an IRI that an update computes, all got 400. |
| withdrawals | Neither the erasure nor an earlier deletion of a record's row could be withdrawn. |
| other people | The blocked label of a blank node took nobody else's rows. A record that was given to another person came back once its own block was lifted. |
| `--wait` | The archive was copied, with all nodes paused, right after each of 18 commands, and restored twice. Each had the rows, drafts, rules and blocks, with each draft on the latest base. Of 410 batches that four writers had had acknowledged while nodes were killed, the archive lacked none. |
| a broken archive | No write was acknowledged. Queries, exports, `backup` and `verify` went on. |
| MinIO | Versioning never on, on, and suspended, under a prefix with a space, a `+` and an `é`: no version of any object had the canary after `erase` and `backup --keep 1`. Under an object lock the first waited and the second failed. |
| `salvage` | It refused disks from before a block, an unblock, a path, a draft's change, a discard, an erasure and a purge, and took each current one. |
| `restore` | It refused none of those archives, backups and salvages, nor a repetition. |
| the upgrade from 0.5 | In place, from its backup, its archive and a salvage: `backup/fifth_release.rs`. |

## What is left
- A record with an IRI that the person links to is not unclear, even if rules infer a link back. It needs its path in the direction of the data.
- A blank node that only rules show to be the person comes back with the next release. `erase` now warns of that for aliases too.
- `admin archive NEW` is acknowledged under `--wait` before the new place has a backup. The old place has everything, and the answer says that the new one has nothing.
- An archive that cannot be written when the cluster leaves it is not told, and later vouches for the disks of that moment.
- 0.5 left the records that have IRIs, and nothing leads to them any more. The guide to upgrading now says how they go.

Not tried: refills of a lost release, OWL's other syntaxes, OBO and SSSOM as releases, a bucket with too few rights, and loss of power.
