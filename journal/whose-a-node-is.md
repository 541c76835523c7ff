# Whose a node is

A review of 0.6 found eleven ways in which the filter took a living patient's rows or let an erased one's in, and a night that was refused for good after 250,000 erased records.
They had one cause. The filter was [not allowed to refuse](the-filter.md), so it decided each doubt itself, and then [guessed from later rows](what-the-filter-learns.md) when to take a decision back.
Two of the scripts want opposite things of the same rows: in one a new `owl:sameAs` is true, and in the other it is a mistake. So no further case could help.

Now `writes/belonging` gives each node an owner and a class, or says that the rows cannot tell. What is theirs stays blocked until `admin block --undo`, and a doubt refuses the release.

## The shape of the function
Only the chosen designs below were built. The others were dropped on paper.

| option | outcome |
|---|---|
| Keep the sieve's seven kinds of pass, and add sharing, masks and aliases to each | The rules would stay spread over passes whose order matters. That order is how aliases were missed. An erasure, which has an index and no chunks, could not use it. |
| Hold the whole release back, and judge it then | Each night with an erased person would rewrite all its staged files, and the person's rows would reach the disks. |
| Compute a preview, and run `erase` on it | A closure for each release, and the person would be in it. |
| **Gather the few rows that matter, and judge those in memory** | Chosen. The function is pure, and says which rows it still wants. A release answers with a pass over its chunks, and a version with look-ups. |

At first sight a row between two known nodes is dropped and forgotten. 0.6 kept three entries for it, which is what filled the memory.
A hub gives at most 64 rows for each predicate, since one stranger shows that it is shared. At first that was all, and the person's own 64 links to a shared node could hide the stranger's. Now a full sample that shows nothing is asked for again, eight times as large.
The function is run again from the start after each pass. That made the order of the rows irrelevant for free, and the random test of hospitals passed at its first run.

## Shared, and by whom
"Anything else leads to it by the last step" would have been simplest. But `:run :result :r` and `:tube :in :freezer` are such rows, so every new result would stop a night.
So the function traces the path backwards, through the release, the latest version and the batches that wait for the next, until it begins at somebody who is not erased.

"A path begins at it" shows that a node is a person of its own. But with the paths `^:patient` and `:address`, one begins at each visit that has a clinic's address. So that counts only against a node that no path has led to: an alias, or one that `--unclear erase` would take.
That answer also takes no node that the cluster has already. Otherwise `:cem :knows :ben` would erase Cem in an unattended night, because of an answer that was given for a letter.

A row that points *to* a node, as a bed's `:occupant` does, identifies it only within one version. To drop such keys altogether would have let in `:tube :donor :ada, [ :name "Ada" ]`, which a test has. They count only beside the same link to a known node.

## Where new records are kept
| option | outcome |
|---|---|
| a command before the release's | A release that is then refused for its losses would have blocked something. |
| a command after it | A crash between the two leaks. |
| in the release's record, as in 0.6 | `--undo` cannot reach them. |
| **in the command that saves the release** | Chosen. A draft's lists have its name, and the command that publishes or discards it renames or removes them. |

These lists are no guard: an upload that has missed one counts as the earlier of the two. Otherwise each hospital's new test would make all other uploads begin again. Staged files are still sent again then, as in 0.6.
The lessons of 0.6 move into the filter when a write first asks it. The state machine cannot do that, since a head may be sealed, and a restore brings more.

## What it costs
- A release can be refused, and a night lost, until an admin has run one command. The earlier promise was that it never is.
- A wrong link blocks its record until `--undo`. Other sources' values for that record are left out meanwhile, and reported. The release that corrects the link is refused, which tells the operator.
- A release with leads needs the latest version, and gets 503 while that cannot be read. It also reads the unpurged edits of its graph once, and has the holders search the waiting batches once for each step.
- The catalog gets a setting for each release and erased person with new records, of about 300 bytes and 16 for each record.
- Blank nodes below erased records are new each night, and take about 230 bytes each on the node that judges. So their number is [still limited](../docs/known-issues.md#erasing).
  The mend is to judge each file's structures where they lie, sorted by their roots. It was not built.

CPU seconds of one node for a dump of 945,000 rows of others, two thirds of which are steps or have blank nodes. One run each, in a build for testing, on a busy machine:

| the filter has | and the dump has | |
|---|---|---|
| nothing | | 1.25 |
| 18 people | none of them | 1.6 |
| the same | one, with 1,500 visits and 15,000 blank results | 3.0 |
| the same | all, in 567,000 further rows | 9.3, and 12.7 while the visits were new |

## What it cannot tell
A curator's correction of a *blank* record's link is not seen, since the release has other labels until it has been compared, which comes after the filter. 0.6 had that bug too, and it has been [mended since](judging-rows-as-they-hold.md).
To refuse whenever a correction has cut *some* blank node from the person would stop every night of a source in which the person's address was ever replaced. The mend is to ask the memory of corrected structures before the person's link is dropped.
