# An archive that had lost `archive.txt` stopped for good

**Found** by an independent test of the runbooks. The status advised `tessera admin archive PLACE`, which was refused since the place had backups.

**Cause.** Only that file told a cluster's archive from an empty mount point or from ordinary backups.

**Fix.** A node writes the file again if the place has the very backup that the catalog noted last. After a full stop that takes the operator's command, since the archive may be only half copied back.
The command accepts a place whose last backup was written by this cluster's nodes.

**Test.** `a_mark_that_is_lost_or_damaged_is_written_again` (backup).

**Cost.** None while the file is sound.
