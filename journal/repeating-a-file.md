# When a file that has been saved is applied anew

**The problem.** 0.4 sent a file again whenever any later batch had undone some of it, or might have. So a quiet night took back a curator's edit, a correction or an erasure, with
status 0. Three scripts of the review showed it. After a purge, or after 10,000 batches, "might have" was every batch.

| a file is due again | outcome |
|---|---|
| never, without an option | Going back to an earlier release would stop working. A job that replaces a graph and then adds a second file to it would lose that file with each release. Not built. |
| once another file has replaced its graph, or a file that was itself applied anew has undone it | Built first (c17a2e2d), so that even a job of "add A, then replace by B" leaves the same each time. It was wrong. A standing patch is applied anew after the second release, which makes the release due, which makes the patch due: every quiet night wiped the curators' edits. An independent test found it. The two histories have the same records, so no refinement tells them apart. |
| once another file has replaced its graph, or an earlier file of the same command has undone it | **Chosen.** Anything else gets a line that names `--again`. |

The price: repeating "add A, then replace by B" as two commands leaves A beside B. The second command says so.

**Smaller decisions**
- `--force` does not mean `--again`. A job that has it for a source whose size varies would otherwise go on undoing edits. The exception is an empty file, since that with `--force` is the manual's way to empty a graph.
- A write to `/store` is an edit, though it is a replacement. If that is wrong, the user reads a line and passes `--again`. The other mistake loses an edit.
- A release's id hashes the imports that were found, and begins with the file's name. A failed download of an import, or a date in the name, made an unchanged file new. The ids cannot change, so `ingest` also tries the lists of imports on record, and compares its hash with that of the graph's latest file.
- A file that is due, and older than an erasure that may have touched it, is refused. After the purge nothing tells which rows were erased, so this also stops innocent files, once each.
  An erasure that found the term only in superseded batches may leave no patch, and then looks like any purge. Only `--block` keeps a person out of every file.
- Where the node cannot compare rows it lists the replacements of all graphs. The command keeps those of the graphs that the file names.

**A quiet night** needs a draft for the later steps to name. To let `draft publish` succeed for any unknown name would hide a misspelt one. So `ingest --draft` creates an empty draft, and publishing that gives the latest version.

## What tessera cannot tell
- **A pipe whose writer dies at the end of a line.** The reader gets the same bytes and the same end of file as from a writer that has finished. The writer is the shell's child, so only the shell learns its status, and N-Triples has no
  closing mark. The same holds for a plain file that was cut there. A compressed file has such a mark, and the tenth catches the worst cuts. Over HTTP a cut body is noticed by its framing, and a short one is what its sender asked for.
- **Whether an import that is not found matters.** Nothing is fetched, and most published ontologies import something that is not beside them, so refusing would refuse ordinary files. It is listed on each run, and it empties nothing.
- **A forged repeat of a batch that 0.2 purged.** Looked at again, with the result in [bugs/colliding-terms.md](bugs/colliding-terms.md): the two inputs agree in all that is stored, so any answer that refuses one refuses the true retry too.

A replacement whose blank nodes do not fit in memory still gets new ones. Pairing them on disk needs connected components and a join out of core, for both releases. That has not been tried.
