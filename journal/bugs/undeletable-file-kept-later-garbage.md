# One file that could not be deleted kept all later garbage

**Found by** an independent reading of the collector, as a lead.

**How it showed.** With one purged file that could not be deleted, a discarded draft's chunks stayed on the disk, as would all old segments. No purge reported a false success: that waits, and names the file.

**Cause.** After any error, the collector forgot since when each file had been garbage. So no file's delay ever ran out.

**Fix** (`node/files/collect`). It keeps those times after an error. A file that cannot be read or moved no longer ends the pass either.

**Test.** `a_file_that_cannot_be_deleted_keeps_no_later_garbage`.

**Cost.** None.
