# Judging rows as they hold

## The problem
Six scripts still showed after [one function](whose-a-node-is.md) had come to say whose a node is. None of them was about its rules. Each had given it other rows than those that hold, or had not asked it:

| it was given | and so |
|---|---|
| a structure under the labels of its delivery, which no correction names | another patient lost a test, or a corrected value |
| a draft's rows once, when they were saved, and a withdrawal's never | a record that had been blocked since came in |
| a person's new key for one release | the next source brought the person back |
| no row whose end was known as anybody's | a second owner was not recorded |
| kept versions without their unclear nodes | `erase` left a result |

## Corrected structures
A correction names a label, and a delivered structure gets that label from the comparison. The filter comes first, and must, since a person's rows are to reach no disk.

| option | outcome |
|---|---|
| Compare first, and filter the difference | The person would be staged, and written. Not built. |
| Refuse whenever a correction has cut some blank node from the person | It stops every night of a source in which an address was ever replaced. Not built. |
| Sift the head too before pairing, or have `erase` remember what the filter will leave | That mends the plate. But of the moved test the filter leaves nothing. Not built. |
| Match the masked row without its label | Ben's other tests have the same row. Not built. |
| Bring every structure of an erased person to the judging node, whole | Their literals would take that node's memory, which already limits a night. Not built. |
| **The holders look for remembered forms among the structures that a verdict touches** | Chosen. Only corrected structures travel. |

Those are judged again under their old labels, with their masks and beside their edits. So the function needed no new rule. What is left of each is remembered for this one comparison, which then gives it its labels as it does for any other.
Nothing new is stored. A purge still remembers what the filter will leave, for a source that has dropped the person's rows itself.

- **A structure may have been corrected between two erasures.** Its remembered form then lacks the first person, and has the second. The filter has no dates, so each choice of the people in it is tried, up to four of them, and beyond that each one alone.
- **An erased label is now a record to a write.** A test that a curator had moved to somebody who was then erased would otherwise have been nobody's, once its link to the source's patient was masked.
  At first that held for every structure that got its labels back. A night before the purge then cut the head's structure, the purge remembered the rest, and the record returned. A wider random test found that in 1 of 46 seeds. Now only a structure that has been judged loses such rows.
- A masked row that leads to a blank node counts before the purge too. It had counted only if its predicate was a step.

It costs a source that has corrected structures one more pass over the files that have an erased person's blank nodes, and three more if such a structure is partly somebody else's. Other sources pay nothing.
For the dump of [the earlier table](whose-a-node-is.md#what-it-costs) with one erased person, that was 3.1 to 3.5 CPU seconds against 2.8 to 3.1, and 0.7 to 1.1 without a filter (three nights each, a build for testing, a busy machine).
If those shared structures of one file have more nodes than a holder may list, which is about 40,000 for each GiB, they are not recognised, and their corrections come up as conflicts.

## Drafts and withdrawals
The rows that either would bring are sighted under today's filter, and the leads are judged beside the cluster. A draft's rows count only if its closure still has them.

The first sketch used all lists that the draft sees. Then a night in a draft would have been refused whenever the laboratory came before the ward, which a live night survives. So only live lists count.
For the same reason a batch is not read again for the lists of its own draft: its record has the sum of the lists that it has passed, and the sums that the draft has had since the last live list can be told from their order.
After a live release has blocked a record, each older draft is read once, by the node that publishes it. A withdrawn difference counts only with the rows that it has deleted.

To leave the rows out at the publication, instead of refusing, would need a write to somebody's draft that nobody has reviewed. The way on is to send the release to the draft again.

## Keys
A release that gives an erased person a value of an inverse functional property records it with their new records, unless anybody else has that value.
It may be a typing error, and somebody's number next week. So such a key takes nobody by itself: even a blank node that has it refuses the release, until an admin blocks the key or lifts it.

The filter had known a property as identifying only if an erased person had had a value of it, and for none of those whom 0.6 erased.

| option | outcome |
|---|---|
| `erase` records all declared properties | Nothing for 0.6, or for a later declaration. Not built. |
| Every row of a person is a lead | Memory for each erased person, each night. Not built. |
| **A release asks the latest version** | Chosen. It is one look-up on each node for each version. If that fails, the release may be what mends it, and goes by the last answer. |

## Unclear nodes of kept versions
To ask a kept version with the operator's answer is one line, and would have been a new loss. A visit that a release had moved from Ben to Ann is Ann's by a path, but without a path nothing says so. And a node that has gone from all sources would be blocked without having been shown.
So `erase` tries those nodes in the places that outlive the purge. It keeps the ones that have triples there, and that do not have the same link with somebody else. A link *to* a node is found only among twenty samples, so such a node may be listed without need.

## The search for what the filter has
A repeated `erase` has the holders hash the terms of all chunks, and did so for each request about the latest version or a draft. Chunks never change, so the node now keeps what each has answered, for its last four searches.
The terms are hashed eight at a time, and a waypoint's name is no longer formatted.

A chunk that loses rows is also no longer built anew term by term, which was a sixth of the profile of a dump with an erased person. That gain has not been measured.

## The test
`cli/tests/runs/erase_curated.rs` draws laboratories with blank tests, wells on shared plates and blank results, and mixes corrections, moves, nights, purges and erasures. With 21f3c8a3 it finds both the lost test and the undone correction.
The random hospitals now have a letter that no path leads to, a number from the last night, and an older draft.

## What stays open
- **Values that come before their link.** To refuse stops an ordinary night, and to delete lets one wrong link erase another source's rows. [That reasoning](what-the-filter-learns.md#values-before-their-link) stands.
- **A blank alias by other triples.** Keys for each subclass would pass the script, and not the next one.
- **A moved record that the source then changes.** It has another form, so it is taken for a new record of the erased person, and no conflict is raised. A structure that its edit has not remembered, as none of 0.6 has, is recognised only after a purge.
- **An orphaned correction in a tag that has outlived a purge.** The purge would have to note it.
- A record that two erased people have is known as both's, but what a source of patches had linked *from* it earlier stays the first one's alone.
