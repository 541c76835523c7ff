# What a restore may do to a source

**The problem.** A review of 0.6 found restores that exited with 0 and left a source with rows that nobody had sent together. A release is stored as its difference from a head.
The restore treated it as any batch, and a list of harmful pairs knew only one case: the cluster's difference over a lost release.

**What was chosen.**
- *No write during a restore.* The catalog refuses a client's batch until the restore has published, and a withdrawal while batches are awaited. `GET /sources` is refused too, since `ingest` takes a file for saved if it is the head, without any write. A withdrawal is let in once all records are there, since nothing else gets the restore's run past a lost batch.
- *One module for heads* (`catalog/inputs/heads`). A release that counts on a head (a difference, or any release of quads) stays in force only on that head. Lost changes that would break that are given up after a question, and so is all that counts on them. A lost purge is given up with them, since it has cut their base.
- *A rollback takes the backup's folds* (`catalog/inputs/lost_folds`), all or none, and rebuilds.
- *A purge counts as the cluster's own only if the backup lacks its version.* Before, any purge ever made did.
- *A release records whether its sender asked to end the edits* (`Traces::is_reset_asked`). A first release looked the same as one with `--again`.

**Options that lost.** None of them was built.
- Setting `keeps_edits` on a first release that the restore puts behind a lost one. Its chunks may end graphs by rows, which no record can undo.
- Sparing only the source's releases from a lost purge that is otherwise repeated. The lost erasure's patch has lost its rows, so the erased person would come back in those releases without a word.
- Letting `--keep-lost-batches` give the source to the lost side. It would withdraw acknowledged releases under an option that answers five other questions. Sending the latest release gives the same.

**A wrong first try.** The releases that follow a given-up one were found before the check of purges, which gives up more. A lost difference then stayed on a withdrawn base. Reading found that, and also that a lost withdrawal of any release in the chain matters, and not only of the last. A test found that `Batch::band` takes every patch of a backup for a reset, since those records have no chunks.

**What it costs.** Writes wait for the whole restore, hours for a large cluster. More restores ask. A rollback over a fold sends the folded releases again, and rebuilds. No speed was measured, as the main job runs none of this.

**What is left.** A lost purge still cannot keep tags, so the restore asks before it drops them. To keep them, the restore would have to redact and clean each as the purge did. A lost release that was sent again counts as the same only under a derived id, which has its file's hash, and while nothing later reaches its graphs.
