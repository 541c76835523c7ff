# Standing settings: one way through history, salvage and backup

## The problem
Protected graphs and tags were only in the catalog. A salvage gave a cluster in which anybody could edit the consents, and a cluster that went on from old disks
forgot both with no alarm. Backups had the patterns, and the client put them back in a request of its own. They had no tags, so after a restore a cited name was
free for any version. Carrying the [shapes](bugs/shapes-outside-the-history.md) had taken changes in eleven source files, and four more kinds were about to come.

Reading the code showed one more gap: none of these commands waited for the history files before it answered. They do now.
At first they waited for three machines, as a withdrawal does, and a test then could not protect a graph with one node of three down. So they ask three, and most of those that are up will do.

## Options
| | why not, or why |
|---|---|
| A field, an item and an event for each kind, as for shapes | Eleven files for each kind, and a forgotten one is a silent loss. |
| One numbered document for each kind, such as the whole list of patterns | After a rollback, protecting B has a higher number than the lost protection of A. So A is overruled and no alarm is raised. For a revoked token that is a leak. |
| Deriving the settings from the catalog's state after each command | No command could forget to record one. But every commit would compare all blocked hashes. |
| **A numbered value for each name, with removals on record** | Chosen. Merging is the same in any order, so salvage, restore and the comparison share one function. |

None but the last was built. A change is an `Event`, which history files, salvages and the restore command already carried, so those needed no new field.

## Details
- A removal keeps only a hash of the name. Otherwise the IRI of a graph that was once protected would outlive a purge.
- A tag's setting is named after the tag *and* its version's ETag. With the tag alone as the name, a tag that was lost and then given to another version would
  have been overruled in silence. Now both are on record, and the tag reads neither.
- A tagged version is not recomputed from a backup, though its batches are there. That would cost a rebuild for each tag.
- Shapes follow the same rule but keep their own record. They are a packed document of up to 12 MiB, which a restore must parse in a sandbox before the catalog sees it.
