# Old disks went on as soon as the first file of their archive was back

**Found** by an independent test of the operator's tools. The archive was being copied onto a new server. Before its manifests had come, the cluster served an old version, used the next number again, and deleted the copied chunks.

**Cause.** A place with the mark and no manifest counted as an archive that has nothing new.

**Fix.** A restart waits until the place has pages, and the backup that the catalog has noted or a later one. `tessera admin archive PLACE` overrides that.
A copy that has got exactly as far as the old disks cannot be told from a whole archive. The alarm then comes with the next manifest.

**Test.** `a_restart_waits_for_an_archive_that_is_still_being_copied_back`.

**Cost.** Availability: if the archive is put back to an earlier state while the cluster is stopped, the restart needs an operator.
