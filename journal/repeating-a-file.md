# When a file that has been saved is applied anew

**The problem.** 0.4 sent a file again whenever any later batch had undone some of it, or might have. So a quiet night took back a curator's edit, a correction or an erasure, with
status 0. Three scripts of the review showed it. After a purge, or after 10,000 batches, "might have" was every batch.

| a file is due again | outcome |
|---|---|
| never, without an option | Going back to an earlier release would stop working. A job that replaces a graph and then adds a second file to it would lose that file with each release. Not built. |
| once another file has replaced its graph, or a file that was itself applied anew has undone it | Built first (c17a2e2d), so that even a job of "add A, then replace by B" leaves the same each time. It was wrong. A standing patch is applied anew after the second release, which makes the release due, which makes the patch due: every quiet night wiped the curators' edits. An independent test found it. The two histories have the same records, so no refinement tells them apart. |
| once another file has replaced its graph, or an earlier file of the same command has undone it | **Chosen.** Anything else gets a line that names `--again`. |

## A step of the job, or an edit?
That rule took a job's own steps for edits, and broke four jobs that 0.4 ran well: `MOVE` from a staging graph, `DROP` and then load, "replace by one file and add another", and "add A, then replace by B".
Each leaves the same rows as something that a curator may do. So a file is now also due if there is evidence that its own job has undone it:

| what undid it | evidence |
|---|---|
| its graph was emptied as a whole | the same token. Without tokens: the same draft, or a copy of the graph just before. |
| it is a replacement, and only unedited files were added | the same token. Without tokens: they were published in one draft, or they filled the graph before its first replacement. |

An update's record now says which graphs it copies and which it leaves empty. Two cheaper tests were dropped on paper. "The graph is empty" also holds after a curator has corrected a file's only triple, since an insertion
that names no graph goes to the unnamed one. The rows of the `MOVE` would tell, but a purge erases them.

**What stays.** Without tokens, `DROP` by a job and by a curator are the same request from the same address, so the file is refused. To refuse whenever nothing of a file is left would stop the night after a curator has corrected a very small one. If both the job and a curator have added to a replaced graph, the replacement cannot take back just one of them,
and it is sent before anything shows whether the job's second file has changed. **The cost:** a job of "replace and add" sends both files on a quiet night, as in 0.4.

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
