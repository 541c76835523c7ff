# `backup`, `restore` and `salvage` hold the whole history (not mended)

**Shown by** `memory-backup-holds-whole-history`. Nothing is lost, but the command's memory grows with the number of batches.

**Cause.** The history is one JSON document, and so is a manifest. `backup` has the cluster's, the last backup's, and the cluster's again at the end, each as text and parsed.

**Attempt.** Commit 5c5fffe92 keeps only an outline of the second reading, and writes the manifest without indentation. The peak of two backups in turn, with records of 1 kB, in a debug build:

| batches | before, MiB | with it |
|--:|--:|--:|
| 0 | 44 | 45 |
| 12,000 | 187 | 147 |
| 24,000 | 278 | 245 |

The growth remains, and the manifest, from which an operator takes the text of refused rules, becomes one line. So it was undone.

**What would mend it.** Manifests in pages, as the archive has, and a history that is served page by page from one moment. The checks that no backup is buried, and a salvage's merging of disks,
would have to work on sorted streams. That changes the format of backups, and was not built.
