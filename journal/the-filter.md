# Keeping an erased person out

Two things stopped a biobank from using 0.5. `erase` said "erased" and left 14,795 records of one patient, because they had IRIs. And the publisher's next dump brought the person
back, or with `--block` was refused whole, every night. About ten earlier fixes had each taught `ingest` one more way to guess, from the records of batches, that a file might have an erased person.
The last of them were the *notes*: an empty batch for each file that a draft had held. A second erasure of such a file left no note, and an interrupted `erase` left none at all.

Now every erasure first adds to the filter, and nothing is judged by history. The notes are gone, and so are the empty patch of an erasure that found nothing, and the file that `erase` kept on the operator's machine.

## Whose is a linked node?
0.5 let a blank node go unasked if it looked plain, going by whether its property ended in `address`, `about` or `note` ([that decision](whose-blank-node.md)).

| rule | why not |
|---|---|
| Keep the words, and add IRIs | OMOP's `person_id` and OBO's numbers have no such words. It is a guess. |
| A blank node that only the person links to is the person's | `:ada :treats [ :number 7 ; :has "gout" ]` is a patient. |
| The same, if it has one value | It takes the name of `:ada :treats [ :familyName "Miller" ]`, and the filter would need the same rule again. |
| IRIs that the person links to are unclear too | `--unclear erase` would then delete the definitions of `:Person` and of a diagnosis. |
| `--unclear erase` follows links backwards without end | From a cohort it reaches every member, and from there the whole graph. |
| Stop as long as anything links to an erased record | A freezer links to a tube, so hardly any erasure could end. |
| **Whatever links to the person, and each blank node that the person links to, is unclear** | Chosen. What links only to those is listed, and the command says `purged`. |

The old objection to always asking was that every script would pass the switch. `admin owns` answers it: the operator says once which paths lead to records, and a script then needs no switch, and stops at anything new.
A path has steps, `^` and `+`. SPARQL's whole grammar was not taken, since `|` is a second path, `*` and `?` would make the person a record, and the filter has to follow each path through unsorted chunks.
Unlike `erase`, `admin owns` takes the cluster's prefixes: a wrong expansion matches nothing, so `erase` stops.

### IRIs that the person links to
That left `:ada :gave :tube . :tube :hospitalNumber 4711`, and said "erased".

| such an IRI with triples of its own is unclear | |
|---|---|
| if nothing else links to it | A freezer that holds the tube would hide it, and so would a result that links to its visit. |
| if rules infer a link to the person | The filter runs no rules, and most data declares no inverse. |
| **if nobody else links to it by the same predicate, and it is no class** | Chosen. A hospital with a second patient is shared. A class is what `rdf:type` leads to, or what RDFS or OWL calls one. A SKOS concept counts too, or `--unclear erase` would take a rare diagnosis out of its vocabulary. |

A hub costs a look-up of two links. What only the *records* link to is listed and makes it `purged`, but stops nothing: each real patient has some code that nobody else has.
A later release is judged by its own rows, so it is read once more whenever an erased person in it links to an IRI, unless the answer was `keep`. For 2 million triples the node then took 1.56 to 1.66 s of CPU, against 1.42 to 1.62 s.

At first such an IRI then lost its rows under `--unclear erase`. An independent test showed what that takes, with status 0: a hospital whose other patients are in another graph, and the name of a living sibling.
`erase` looks at all graphs and shows what it will delete, and a release does neither. So a release now only counts them. Those that `erase` took stay out as records.

### Blank nodes that rules equate with the person
They have no name to block. Blocking the value that identifies them would take `4711` from everybody, and blocking all that they share with the person guesses what the rule was.
So the filter gets the pair of predicate and value, for properties that are declared functional or inverse functional. It is stored as a record under a made-up IRI, so `--undo` and backups needed no change.
A second entry for the predicate alone spares all other rows a hash. `owl:hasKey` and users' rules came [later](what-the-filter-learns.md).

## What the filter keeps
Rows that name the person are not enough. A dump without them has the same orphaned records that `erase` used to leave.

| option | why not |
|---|---|
| Block the records as the person is blocked | A link from a freezer would be dropped from the next release, though `erase` kept it. |
| Keep only the answer to `--unclear`, and find the records by their links | A publisher who deletes just the link, or a second source, brings the record back. |
| Block only the records | A new specimen of the person comes in. |
| **Both: the answer with the person, and each record as a subject** | Chosen. |

A list of records begins with its owner's hash, since nobody can list the records to lift their blocks.
With no answer, a release loses the blank nodes that hang only from the person, and other nodes lose just their links, which the acknowledgement counts. To drop those nodes would take a new patient of an erased doctor.

One real patient has 15,000 records, so the limit of 100,000 terms would have been met in the seventh erasure. Each term was a setting of about 300 bytes. A setting now has up to 4,096 entries of 12 bytes, with 88 bits of hash:
ten million entries and ten billion terms give a false match with a chance of 3 in 10^10. Settings were kept because backups, salvage and forks already carry them. Lists never change, so a fork can only leave more blocked.
They are still in the catalog, and in every manifest. Beyond some millions they belong in files.

## Where a release is sifted
The link to the person may come after the record, in another chunk. To hold a whole release back would cost every night. So rows with marked terms go as they are parsed, and a second look follows only if they have shown further nodes.
Blank nodes are in memory then anyway. Written chunks are read again only for a new record with an IRI, or a path of several steps. Such a record is on the disks until its upload's job has ended.

The hashes of a batch stay those of the rows as they were sent, so a retry matches under any filter. The record also has the number and the hash of the rows that were left out. A refill is sifted anew, and taken only if the same rows go.
A first plan was to require the same filter, which would have refused every refill after any other erasure. If another person of that very release has been erased since, only a backup refills it.

CPU seconds of one node for a release of 2 million triples, three runs each, in a build for testing on a busy machine:

| filter | |
|---|---|
| empty | 3.8, 4.1, 4.1 |
| one term | 4.4, 4.2, 4.0 |
| a million terms | 4.0, 3.7, 3.6 |
| the same, and 50 rows match | 4.3, 4.5, 4.7 |
| with a path of one step, whose records are not blocked yet | 5.8, 4.9, 4.3 |
| with a path of two steps | 7.7, 7.1, 6.9 |

So the look-up is lost in the noise: it is one SipHash of each distinct term, and one bit. The last row reads the release three times more, and is paid only while the publisher still sends the person.
The million terms took 16 MB of the history file, and the node grew by 75 MB. One further block then took 0.7 s, since each node sorts its index anew.

## A misspelling, and a repetition
A term that no batch has may be misspelt, or may have been purged by an interrupted command. The filter now marks a term that an erasure has found, so a repetition goes on from any machine, and purges again.
That tells whoever has a disk and a guess that the person was here, and not only that the name is blocked. A writer still cannot tell, since an unknown term is blocked too.

Erasures of earlier releases have left no such mark, and those without `--block` no hash. Whether one had a block cannot be told: the digest in its record also changes with any `admin block`.
So `status` names them all, until the operator says that they have been repeated. To end that warning with the first new block would have let an unrelated weekly erasure hide it.
Meanwhile an unknown term is blocked and the cluster is purged, which also erases what 0.4 left in a bucket's old versions. The status stays 2, since the term may be misspelt.
At first a node counted those erasures in the background, and answered 0 until it had. An `erase` in the first five seconds after the upgrade then purged nothing. The first status now waits for the count.
0.4 did not mark an erasure's patch, so there the id decides. Neither that patch nor an earlier deletion can be withdrawn until the purge.

## Three leads from the tests of 0.5
- **A lost deletion after a cancelled purge.** It was real. Accepting a purge marks every batch as purged, and the guard of withdrawals passed over such batches, although a lost one can still be given up. It now looks at whether a purge has carried the batch out. The guard for blank nodes does not apply there, since the erasure can no longer be withdrawn, and nothing could then end the loss.
- **An interrupted `erase` leaves no notes.** It was real by the code: they were saved after the patches. The filter comes before both, and a test kills the command between.
- **A lost answer repeats a purge.** It was real: a try that came after the purge had published began another, which made later batches final. Each try now has one random number, which the run's report keeps.

## What cannot be mended
A writer who guesses a term learns that it is blocked: the write is refused, or the term is missing afterwards, or the person is back. That holds for aliases from hidden graphs, and for the IRIs of records.
Blocking by default makes this apply to every erasure. It is no worse than it must be: the refusal quotes only the writer's own term, a name that was never here is blocked alike, and each case is in the audit log.
Nothing is blocked until the search has succeeded, and deletions always pass, so a writer can still mend a failed dataset that holds up an erasure.

## Reproductions whose scene has ended
| script | why |
|---|---|
| `erase-undone-comes-back-with-any-draft` | It withdraws an erasure without lifting the block, which every erasure now has. |
| `input-refused-release-leaves-new-imports` | A release with a blocked term is no longer refused. Its other half, on a protected graph, is unchanged. |
