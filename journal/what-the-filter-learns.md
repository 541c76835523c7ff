# What the filter learns

> The lessons that end with their releases are gone since 0.7: see [whose a node is](whose-a-node-is.md).

[The filter](the-filter.md) had two leaks, each with status 0. A blank node that only `owl:hasKey` or a user's rule equated with the person came back with the next release.
And a new record stayed out only of the release that linked it to the person: the link was dropped, so another source's values for it came in, and nothing could find them again.

## Blank nodes that rules equate with the person
| the filter knows the node by | outcome |
|---|---|
| all its rows | One changed value brings it back. |
| each value that nobody else has today | The next "Ada" is lost, and of a key of name and birthday neither part may be unique. |
| the values that it shares with the person | A guess at the rule. `:former 4711` shares no predicate with `:number 4711`. |
| running the rules on each release | The person's own rows are erased, so the rules no longer fire. |
| stopping as unclear each time | The operator could only choose between a leak and not erasing. |
| **its rows among the leaves of a proof of the equality** | Chosen. The lower layer is monotone, so any node with those rows would have been equated too. No rule is interpreted. |

Such a key may have several rows, in several chunks, and further blank nodes (`:id [ :system :ours ; :value 7 ]`). The filter has a hash of each *beginning* of a key, and a node advances row by row.
The rarest row comes first: `a :Person` as the first would make every blank node a candidate, and exceed the sieve's memory.
A first sketch walked from node to node and back. That is wrong where a child is shared, since the way back also leads to its other parents, who would inherit the rows matched so far. So a child has a key of its own, which is a value in its parent's.
Keys of one functional or inverse functional property are still all taken, since a proof shows one way only. Aliases of records get keys too.

No key exists for a blank node that is erased by its label, or whose rows in the proof make a cycle. `erase` then stops until it is given `--unclear`, and says `purged`.

## Records that a release shows
The sieve now notes each IRI that it has found, in a list of the person from whom the way to it began, so `--undo` lifts it.
The same leak had three more forms:

| form | now |
|---|---|
| One source has `:visit :patient :ada`, and another `:visit :result :r`. | The filter keeps *waypoints*: the hash of a node with the steps that led to it. One bit for "some path was here" would have let one path's step continue another's, and taken other people's rows. |
| The values come before the link. | They leave with their source's next changed release. A repeated `erase` has the holders of the chunks look for the learnt hashes, and takes them at once. No chunk is read for a person for whom nothing was learnt. |
| `--unclear erase` took the alias of an unclear node, and did not block it. | It is blocked. |

To delete those earlier values at the moment of the release was dropped on paper: a writer's file would erase from other graphs what no operator has seen.
For the same reason a confined sender's release blocks nothing. `<x:hospital> :patient :ada` in its own graph would take the hospital out of everybody's. Its findings get an entry without marks, which a repeated `erase` lists as unclear.

### Where the lists are
The first version (72f23cb7) added them to the filter's settings. An independent test lost a living person that way within ten minutes: a draft's release said `:ben owl:sameAs :ann`, the draft was discarded, and the next sound release came without Ben.
A publisher's wrong link for one night did the same for good, and so did any writer's junk graph to a protected one. I had weighed the confined sender, and taken every other for trusted.

| option | outcome |
|---|---|
| only note them, until `erase` is repeated | The leak again. |
| refuse other writes that have them, until the operator decides | Nothing is lost or leaked, but one wrong link stops every source's night. |
| count them only while that release is the head | A hospital that drops the person, as it was told to, lets the laboratory's values in. |
| **in the release's record, carried from head to head for the terms that a release lacks** | Chosen. Drafts, withdrawals and backups needed no line. A source that sends the record without the link takes the lesson back. |

Carrying an *alias* lost a living person too: a source of identity links corrects `:ben owl:sameAs :ann` by dropping it, and never names Ben again. So only records are carried.
A patch that deletes the link, and nothing else of the record in that chunk, takes the lesson back. And `ingest` no longer passes over an unchanged file that has lost rows, since the lesson that took them may have ended.

An alias is learnt only from the filter itself, and not from another lesson, or two sources that both link two names would keep a corrected mistake alive. A repeated `erase` shows the lessons to the operator, and makes them final.
Until then each release of that source repeats them, at 16 bytes each. A release whose lessons differ is saved even if no row does.

## Where it ends
Two cases stayed on the list of known issues. One hid a plain bug, and the rest cannot be decided by the cluster. The options below were reasoned about, and only the chosen ones were built.

### Values before their link
"They leave with their source's next release" was false for a quiet source. `ingest` passed over the laboratory's unchanged file, so its values stayed for as long as that file did, and what was asserted depended on the order of two sources.
Now an unchanged file is compared again while any other source's head has lessons. That costs its upload each night, and changes nothing if it loses no row.
A digest of the lessons in each head would spare the upload, but needs an empty release from every source whenever a hospital shows one more record.

Between the values and the link, nothing says whose they are, so they are published under any design. After the link, the question is whether it is true, and independent tests have twice lost a living person to one that was not.
To leave rows out of a *later* write is safe against that: its sender is told, and still has them. To delete *earlier* rows is not.

| when a release links saved rows to an erased person | outcome |
|---|---|
| refuse the release | The values stay all the same, the lesson is lost, and one hospital stops the night. |
| delete them by an edit | The mask outlives the correction of a wrong link, the next purge makes the loss final, and their sender is never told. Any writer could erase any record. |
| delete them by a patch to each other head | It cannot reach plain files and updates. The other publisher's release stops being the head, so it cannot be withdrawn, and withdrawing the wrong link brings nothing back. |
| hide them from answers | They stay on the disks, and so do their conclusions. |
| **say so in the answer; the source's next release or an admin's `erase` takes them** | Chosen. Only an admin's purge could take them off the disks anyway. |

### A blank alias by other triples
A node with `a :Twin ; :number 7` was never in the cluster. That it is Ada follows only from the rules and Ada's own `:number 7`, which the erasure must not keep.
A keyed hash answers whether a guess is equal, and rules also ask whether it is near, within a period, or equal as a number (`07`; the built-in rules compare terms, and never equate that with `7`).

| option | outcome |
|---|---|
| keep the identifying values, and run the rules on each release | A hospital number and a birthday are the person. It breaks promise 6. |
| leave the class out of the key | Room 7 goes with donor 7. |
| add a key for each subclass, subproperty, inverse and domain at the erasure | The keys are the product of each row's forms, and the next release may declare a new subclass. It is a list of guesses that still has this limit. |

So it is the limit that a new IRI has always had, and the promises name both.

### A correction that outlives its record
A curator corrects a street, the source then sends another address, and the corrected row stays asserted with nothing that leads to it. `erase` said "erased". An independent test found that.

| option | outcome |
|---|---|
| follow the links in earlier releases | The next purge takes those, so it would help for a week, and a purge would change a later outcome. It also follows links that were corrected. |
| let the release that drops a corrected record keep a keyed hash of its owner | It would erase the row unasked, and is the better design. It needs the paths of `admin owns` in the comparison of releases, and a new field in their records. Not built. |
| stop as unclear | The row may be anybody's, so one stale correction would hold up every withdrawal of consent, and `--unclear erase` would take other people's. |
| **list every such row, and say `purged` until it is deleted** | Chosen. It goes by the present state alone, and costs each erasure one reading of the corrections. |

An *orphan* is a subject that nothing links to, and of which the head has no row. That alone would list each new record of a curator's own.
So its correction must also have deleted something, or it must be a blank node that has only literals. A correction that renames a thing is listed without need, and a mere addition to a dropped IRI is missed.
So is an orphan that only a tag still has, since a purge leaves no record of the edit that made it. The warning therefore says to erase the subject, which reaches the tags, where it first said to delete the triples.

These cases stood for a while as ends of the promise. But an argument that they are hard to know mends nothing, so they are [open bugs](../docs/known-issues.md#erasing).
