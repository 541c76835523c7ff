# When a file that has been saved is applied anew

All of this is history: [a write is now judged only by the request and the present state](sources-and-edits.md). The last commit with these rules is d254f7dd.

**The problem.** 0.4 sent a file again whenever any later batch had undone some of it, or might have. So a quiet night took back a curator's edit, a correction or an erasure, with
status 0. Three scripts of the review showed it. After a purge, or after 10,000 batches, "might have" was every batch.

| a file is due again | outcome |
|---|---|
| never, without an option | Going back to an earlier release would stop working. A job that replaces a graph and then adds a second file to it would lose that file with each release. Not built. |
| once another file has replaced its graph, or a file that was itself applied anew has undone it | Built first (c17a2e2d), so that even a job of "add A, then replace by B" leaves the same each time. It was wrong. A standing patch is applied anew after the second release, which makes the release due, which makes the patch due: every quiet night wiped the curators' edits. An independent test found it. The two histories have the same records, so no refinement tells them apart. |
| once another file has replaced its graph, or an earlier file of the same command has undone it | **Chosen.** Anything else gets a line that names `--again`. |

## A step of the job, or an edit?
That rule took a job's own steps for edits, and broke four jobs that 0.4 ran well: `MOVE` from a staging graph, `DROP` and then load, "replace by one file and add another", and "add A, then replace by B".
The first mend asked for evidence that the job itself had done it: its token, its draft, or a copy just before. Where there was none, the file was passed over. So every gap in the evidence was a loss with status 0, and testers found some twenty.

**Now it goes by what the later batches did** (`read/batches/resets`). A graph is *reset* if it is emptied, or gets the content of another file or graph. A file takes effect once in each graph until that is reset, whoever did it.
If only some of its graphs were reset, only their rows are sent. The sender matters in these cases, and a doubt is an error:

| what happened | why its effect does not tell | outcome |
|---|---|---|
| another token emptied the graph, or somebody added to the emptied graph of a replacement | It may be a quarantine, or an editor that saves in two requests. | refused |
| a deletion by a pattern took the last of the file, or the same sender's file has undone a patch | Two ordinary jobs do that, and want opposite things. | refused, unless another token did it |
| the graph was written anew | A job starts afresh in that way, and an editor saves a correction. | anew for the same token or draft, an edit for another token, otherwise refused |

An update's record says which graphs it copies, empties and refills, since a purge erases its rows. Where its text does not name the graphs, the node checks that no row of the file is left there.
"The graph is empty" alone was dropped on paper: that also holds once a curator has corrected a file's only triple, and no longer holds for a job's second file.
"An edited copy keeps some of the file's triples" was dropped too: so does a release that has one triple in common with it.

**The cost.** Without tokens, a curator's `DROP` or `MOVE` now lasts only until the next night, as in 0.4. A file of quads whose record lacks its graphs, because of a purge or their number, is parsed on each night after an edit.

## A replacement, and files that are added to its graph
An unchanged replacement must take the place of the job's earlier second file, and leave a curator's supplement. The two have the same effect, so here only the sender tells: the same token or, without tokens, the same address and version.

| if the graph has been edited too | outcome |
|---|---|
| pass the replacement over | What the source has retracted stays. That was the bug. |
| apply it, and then the edits once more | A purge has erased the deletions, and a crash between the steps loses the others. Not built. |
| delete the earlier file's triples by a patch | It must spare what any other batch gives, so the command would hold whole files in memory. Not built. |
| withdraw the earlier file, and if it comes again, save what the edits have left of it | Built (e1a4694e), and undone. An independent test found six bugs in it: it made deletions final, and brought back somebody who was erased. |
| withdraw an edited one only when a new file of its name comes | Built next. It mended most of those, but had to guess from a name which file succeeds which. |
| refuse the replacement | **Chosen.** `ingest` never withdraws a batch. The cost is that one edit stops such a job until its first file changes. |

**What stays.** Without tokens, a second file that went into a later version is taken for a supplement. To refuse there would stop every night after a curator has added a file.

**Smaller decisions**
- `--force` does not mean `--again`. A job that has it for a source whose size varies would otherwise go on undoing edits. The exception is an empty file, since that with `--force` is the manual's way to empty a graph.
- A write to `/store` is an edit, though it is a replacement. If that is wrong, the user reads a line and passes `--again`. The other mistake loses an edit.
- A release's id hashes the imports that were found, and begins with the file's name. A failed download of an import, or a date in the name, made an unchanged file new. The ids cannot change, so `ingest` also tries the lists of imports on record, and compares its hash with that of the graph's latest file.
- A file that is due, and older than an erasure that may have touched it, is refused. After the purge nothing tells which rows were erased, so this also stops innocent files, once each.
  An erasure that finds the term only in superseded batches leaves an empty patch. One by 0.4 left none, and looks like any purge. Only `--block` keeps a person out of every file.
- Where the node cannot compare rows it lists the replacements of all graphs. The command keeps those of the graphs that the file names.

**A quiet night** needs a draft for the later steps to name. To let `draft publish` succeed for any unknown name would hide a misspelt one. So `ingest --draft` creates an empty draft, and publishing that gives the latest version.

## What tessera cannot tell
- **A pipe whose writer dies at the end of a line.** The reader gets the same bytes and the same end of file as from a writer that has finished. The writer is the shell's child, so only the shell learns its status, and N-Triples has no
  closing mark. The same holds for a plain file that was cut there. A compressed file has such a mark, and the tenth catches the worst cuts. Over HTTP a cut body is noticed by its framing, and a short one is what its sender asked for.
- **Whether an import that is not found matters.** Nothing is fetched, and most published ontologies import something that is not beside them, so refusing would refuse ordinary files. It is listed on each run, and it empties nothing.

A replacement whose blank nodes do not fit in memory still gets new ones. Pairing them on disk needs connected components and a join out of core, for both releases. That has not been tried.

## One rule, with refusal as the default
The guide's own job held: an independent test ran it for 30 nights on 8 nodes at 50b748cb, under 50 kills, with 67 exact closures and all 437 edits. But it found [nine more bugs](bugs/input-unrecognised-changes-fell-through.md) in jobs with several steps on one graph.
In each, a case that the rules above did not recognise fell through to passing the file over, or to publishing it. Four mechanisms each looked for one reason to send a file: resets, companions, earlier files of the command, and steps before a patch.

Now the node gives every later batch that undoes the file in a graph a *bearing*: step, edit or unclear. The command sends the file if all are steps, passes it over if all are edits, and otherwise refuses it.
The sections above are history where they differ from that.

The hard choice was a partial change by the job's own token. After "file, deletion", the file comes again. The deletion may be a correction by hand, last night's last step, or tonight's first, and the records are the same.

| such a change is | outcome |
|---|---|
| an edit | As before. A cleanup leaves the graph empty, with status 0. |
| a step | Dropped on paper. An operator who corrects a refused draft with the job's token loses that on the next quiet night. So does every curator of a site with one token. |
| unclear | **Chosen**, but a live change beside a job that replaces in drafts is an edit. |
| a step, if it is a patch file in the version of the replacement | Built (949350afd), for standing patches, and undone. An independent test lost a correction by hand that way. |

**The cost.** With a token, a job that corrects its own file by an update is refused on quiet nights, and so is one with a standing patch. Both work if the corrections have another token.
A job of `DROP` and load is refused after another token has deleted one of the file's triples. Outside a draft, its graph is then empty until somebody decides.

**What cannot be mended by a rule**
- *Without tokens, a file added in a later version* (`input-job-taken-for-curator`). Up to the second replacement, its requests are byte for byte those of the guide's job beside a curator who adds a supplement. One needs the replacement sent and the other needs it passed over.
  A refusal would stop the guide's job. To refuse the *second* file, if an earlier one of its name is in force, would stop a base with nightly additions, and miss dated names. The same holds for a tokenless job whose updates name their triples.
- *A job of two files after an edit* (`input-job-of-two-files-stops-after-an-edit`) is refused, and loses nothing. To succeed it needs a merge by triples, of which two attempts are above.
- *An empty pipe as `--patch`.* `tessera diff` writes nothing if nothing has changed, and so does a writer that has failed. The empty patch changes nothing, and a retry with rows under its id gets 409. [A `diff` that fails](bugs/input-failed-diff-saved-as-empty-patch.md) is now told apart.

The model test `short_jobs` takes all jobs of up to three of 14 steps, live and in a draft, against nine edits at each point. It found one bug in the new rule before that landed: a file with a used `--id` after the job's own patch.

## A patch of the job's own token
The rule first took such a patch for a step if it shared the file's version, and [so undid a correction](bugs/input-quiet-night-undoes-correction-by-patch.md). After "file, patch", the unchanged file comes again. What follows tells which job this is, and is not known yet.

| what follows | pass the file over | send it |
|---|---|---|
| nothing: it was a correction | right | loses the correction |
| the same patch: a standing opt-out | right | right, but a run between the steps publishes what it deletes |
| a delta on top of the first | right | loses the first |
| a new edition of the patch, or a delta from the base | keeps what the first edition did | right |

Each choice is silently wrong for some job, so the file is refused. To pass it over and refuse a *second* patch instead was dropped on paper: nothing records that a file was passed over, so that would stop every series of corrections.
The refusal names the way out. Under another token's name the file takes the patches for edits, from that night on, and `--again` gives the last column.

## The upload carries its condition
Judging a file and saving it are several requests, so [an edit between them was undone](bugs/input-edit-between-judging-and-saving.md). The command now notes the last sequence before it judges, and the node tests the batches after that when the file lands. A 412 has the file judged anew.

| a later batch fails the test if | outcome |
|---|---|
| there is any, as for `If-Match` | Dropped on paper. A large file would never land beside curators of other graphs. |
| the file would undo it, as a draft's publication asks | Dropped on paper. Going back to a release is meant to end edits, and would never land beside that graph's curators. A confined token's mark is too early, so the hidden reset that made the file due would fail it for ever. |
| it would have stopped the file: it is an edit, unclear, or an erasure | **Chosen.** The rule is that of the judgement, so a mark that is too early does no harm. If nothing has come, only records are read. |

A record has only the starts of the IRIs of a file with many graphs. Then any batch that may delete there fails the test.
