# A write is judged only by the request and the present state

**The problem.** A publisher's file and a curator's edit shared one log, so `ingest` had to guess which of them should win when a file came again. It went by the later records, by their
senders and by their versions. [Four rules](repeating-a-file.md) were tried in turn, and independent tests found some thirty losses with status 0 in them. Four known issues were left, and in each of them two ordinary jobs
send the same requests and want opposite things. No rule can mend that. The sender has to say what it means.

**The meaning.** A *source* owns graphs, and its *head* is its latest *release*. Any other write is an *edit*. If a request is not clear from itself and the present state, it is refused, and the error says what to add.

| request | outcome |
|---|---|
| a release that equals the head | Nothing changes, with status 0. `--again` saves it anyway. |
| a plain file with a row for a source's graph | Refused. It is an edit with `--edit`, or else belongs into the release. |
| a plain file that has been saved | Status 0 if applying it would change nothing. Otherwise refused, unless `--again` is given. |

`crates/writes` has what that needs, and does no I/O. [How edits outlive a release](edits-over-releases.md) has its own entry.

## Where the heads are kept
They must survive sealing, purges, backups, restores and salvage, follow withdrawals and drafts, and come over from 0.5.

| option | outcome |
|---|---|
| a map in the catalog | Each of those eight paths needs a line, and a withdrawal needs the head before. The upgrade needs a step that reads sealed records before the first write. Not built. |
| a setting for each source | Settings are in backups already. But a setting and a batch are two commands, so a crash parts them, and a draft has no settings of this kind. Not built. |
| **a fold of the batches' records** | Chosen. Kind, graph and id are never rewritten, so whatever keeps the records keeps the heads, and data of 0.5 has them. No format changes. |

The fold is a cache of present state, and no evidence about intent: it reads no sender and no time. A node folds each sealed volume once, and finds the changes of the open records by comparing two persistent maps.
So a request costs what has changed since the last one. After a start the first write reads all volumes.

A `DROP` or `MOVE` ends a source through the graphs that its record names. 0.4 did not record those for a `MOVE`. After such a one the unchanged release needs `--again` once.

## An unchanged release
The command's id has the file's name in it, and a pipe or curl has no derived id at all. So the node decides: it hashes the rows as they come, with the head's key and the head's scope of blank nodes, and compares that with the head's hash.
If they agree it answers 200 with the head's id.

At first (1c6cd0ec) it saved nothing, on the guess that jobs retry in order. But the id was then not used up, and an independent test showed a late retry replacing a newer release.
A record with the release's hash and no chunks would fail the checks of a restore. So the id gets an *empty* batch, which everything already handles, and a retry is compared with the head just before that batch.
The price is a version without changes. A derived id gets none, since its file is meant to become the release whenever it comes.

A release that has been withdrawn is not the head, so sending it again makes it the head. 0.5 refused that, by the record of the withdrawal. To keep a bad dump out, stop the job or let it go through a draft.

## A repeated plain file
The question is whether each of its rows is asserted now, or will be by the next run.

| option | outcome |
|---|---|
| ask the latest version | It lacks the batches that wait, and there may be none. A draft has none until its preview. Blank nodes would have to be looked up by their stored labels. Not built. |
| look for any later batch that may have undone it | That is 0.4's rule. After a purge every batch may have. |
| **replay the later batches over the file's rows** | Chosen (`InForce`). Only the file's own quads are kept, in portions that fit a 32nd of the node's memory. Batches that cannot reach its graphs are skipped, and so are additions until something has deleted. |

A test compares it with plain sets on 3,000 random histories. Graphs that the token may not read count as in force, since the status would otherwise tell a writer what is there.
The files of one command may overrule each other, as a file and its patch do. So a file does not answer for the rows that a later file of the command has.

## A release of several files
"Replace, then add a file" is refused now, so a release needs several files, saved whole or not at all.

| option | outcome |
|---|---|
| a batch for each file, held and then committed together | Imports work so. But a withdrawal, the check for a failed download, the pairing of blank nodes and the comparison with the head would each have to span batches. Not built. |
| a multipart body | A second way to send every format, for curl alone. Not built. |
| **the command parses the files, and sends one batch of chunks** | Chosen. All four work as they are. The files are sorted by their hashes, so their names and order do not count. |

The price is that the whole release passes through one command and one node. Over plain HTTP a release is one body.

## Old commands
0.5 recognised an old `ingest` by the shape of its requests, and missed some. Now a command says its release in `User-Agent`, and a node refuses an older one.
0.3 and 0.4 send no such header. They were first left to be plain clients, as curl is, but then the command of 0.3 saved a file a second time, and that of 0.4 could apply one anew over an edit.
So a `PUT` under an id of the form that the command derives must have a `User-Agent`. `/sparql` takes any release, since a `SERVICE` of an older cluster sends the same header.
`GET /admin/backup` has a like check. It looks like code for old commands, but it turns them away: that of 0.4 would write only the fields that it knows, and call the backup whole. So it stays.

## A plain file that races a first release
The state machine knows no sources, since it reads no volume. So it counts replacements, and refuses a plain file that was checked under another count. The node then checks again.
To require that no batch at all had come would make concurrent files refuse each other, and to search the later batches would cost each commit a scan.

## What is left
- Imports still have graphs of their own. To move them into the release needs a step of the upgrade that empties those graphs.
- A file that 0.4 saved is no longer recognised once it has been packed anew. It is a new file then.
- The retry of a file that an earlier release read otherwise still gets 409 under an explicit id.

An independent test of 1c6cd0ec found that one empty file among several went unnoticed, that the same graph under other labels ended the edits, and that a `DELETE WHERE` of a whole graph ended its source. All three are mended.

## Tests that went
`short_jobs`, `jobs`, `corrections`, `erased_files` and most of `repeats` asserted the guesses. [One model](model-of-writes.md) takes their place.

## Scripts of earlier reviews whose scenes have ended
About 150 that write or read RDF were run against 1c6cd0ec. These no longer pass because of it.

| script | reason |
|---|---|
| `input-refused-release-still-replaces-imports` | A withdrawn release is taken again, whole. |
| `input-late-purge-runs-again` | It empties a graph by a release over HTTP, which now needs `tenth=false`. |
| `restore-gives-up-batch-of-published-draft` | Its draft has a plain file for a graph that becomes a source's. That needs `edit=true`. |
| `rules-set-ignores-memory`, `rules-groups-ignore-memory` | They write a bare pipe, which needs `--unframed`. |
| `drain-drops-tagged-version` | It counts the lines of a piped export, which has one more. |
