# The promises of 0.4, checked

A model that wrote none of tessera listed its promises from the requirements, the interface and the manual: 151 in all. Clients recorded all that they sent and got while nodes failed,
and the record was held against each promise. Closures were compared with clingo's, and answers with Oxigraph's. The check is kept outside the repository.

## The result
| commit | what ran | requests | faults |
|---|---|--:|--:|
| 4ceecce7 | the whole check: eight runs of random faults of three minutes each, and every scene | 146,026 | 472 |
| e3caf58d | after the last fix: zones, drafts and datasets under `owl-rl`, reads without a leader, revocation and the archive | 45,558 | 92 |

No closure or answer was wrong, no version fell, and nothing purged stayed. Nothing broke at e3caf58d. These broke before:

| promise | what was seen | state |
|---|---|---|
| P121, a refusal has a cause | A draft that parted a clique of things that were already contradictory got 409 for "new contradictions", and the error named none. | Mended in 4ee0dfe7. |
| P54, faults fail no run | A draft's run ends `failed` while all holders of a batch are paused or cut off. A live run waits. | A known issue. |
| P63, several old disks cost only time | With four disks of five rolled back, acknowledged batches lost all three copies. The status named them, and runs waited. Earlier versions and changes got 410. | A known issue, as in 0.3. |
| P53, at most three rounds are redone | A draft's run redid 19 rounds after it had given way to another draft, while a zone's two disks were gone and a third node lost packets. | The cause was not found. Its report does not say why the checkpoint was given up. |

The judge flagged P53 once more, for an attempt that ended as its draft was given another base. A purge had just published, so that is probably no breach: the report named no draft, which the stricter verdict below needs.
The two clusters that differ outside a dataset showed a confined token only the numbers and tags of versions, as the manual allows. Only the first difference of each kind was read.

**Not checked:** P89, the night at full scale; power cuts that lose unsynced writes; the console's sign-in; a real S3; the syntaxes of OWL and OBO; and the times of P130, since the machine was busy.
The profiles `long` and `slow-disks` were not run, and `large` only at e0110947. The busy machine also made the load light: each run had 17 to 40 faults.
The judge caught all 33 doctored records, one under a neighbouring promise's number. None of those covers OpenID Connect, S3 or the new scenes.

## The problem
The check of 0.3 left P88 to P109 unchecked. Nothing independent had tried S3, OpenID Connect, blocked terms, `at=`, or the conversion of 0.3's data under faults.
And the judge had been adapted to new features three times, without a second reader.

## The judge's verdicts, reviewed
| what had been loosened | now |
|---|---|
| A dataset's run that said `published` did not count as a sighting of its version. | It counts again. The bug that this kept apart is mended. |
| Any patch across a purge passed if it quoted no planted term. | It may show no triple that the purge's version lacks. |
| An attempt that ended for "another base" was excused from the limit of three rounds after any purge whose end was unknown. | Only in the run of a draft or a dataset, and only until that purge or the next has ended. |
| A draft with an update that reads could be refused for any reason. | The refusal must name that update. |
| Any refusal for a contradiction passed under `owl-rl`. | The oracle must find a new contradiction of that rule, and none in a draft that is published. **This found the false refusal above.** |
| A draft's withdrawals were not held to a purge's finality. | They are. |
| After each calm, two disks were searched for erased terms. | All are. |
| Disks were searched only after the first purge. That had left the self-test with no erased term to plant, so it failed. | The self-test takes the term from the batches. |

Three were kept, since the manual or the nature of a purge gives the reason. A purge drops a draft's deletions of triples that no live graph has. A batch that deleted from every graph cannot be
withdrawn beside a protected graph. And a batch's copies are counted between two listings that agree, because a copy may move.

One verdict was loosened, and nobody else has reviewed that. A revoked token may get 200 from `/metrics` if the body holds nothing but `tessera_ready 0`, which `/readyz` tells everybody.

## What was added
- **Among the random faults:** `MOVE` beside additions, `If-None-Match`, pages from different nodes, `at=`, blocked terms on six routes, late requests, parameters that are not obeyed, the audit log, and the modes of folders.
- **An OpenID provider** with rotating keys, tokens with eight kinds of flaw, and grants that are tried on all nodes just after each change.
- **S3**, as moto serves it, for backups and the archive. It is paused now and then.
- **The upgrade:** 0.3 lives through faults and purges, and is stopped under load. Each node is killed four times as it starts to convert, and disks of 0.3 come back later. One record covers both releases.
- **Sixteen scenes** under readers and writers, such as a late voter, `admin recover`, a full catalog, `erase` amid crashes, a crowd of idle clients, new addresses, a lost batch and lost history.
- **Six odd graphs** (hubs, cycles, cliques, 1,500 predicates, restrictions, awkward terms), twelve nights each with kills. Each night, a rebuild and `reason` were compared with the reference reasoner of 0.3.
- **Two clusters that differ only outside a dataset**, of which a confined token asks the same.

## Wrong guesses
These first looked like breaches, and were mistakes of the check.
- A hundred unread exports kept another export out for a minute. Both came from one address, and so from one client. With two tokens 0.4 lets the second in, and 0.3 does not.
- Four packets had plain text despite a secret. The check's own bucket and provider have no TLS, and are now left out of that search.
- Versions that a read had named were dropped early. 0.3 had served those reads, and never promised that. Likewise, a backup of 0.3 has no datasets.
- Updates in a dataset seemed to be missing from the audit log. They are there as `uri="/sparql" dataset="own"`.
- A count was too high, since the judge took other batches whose ids began with the same letter for its counter's.
