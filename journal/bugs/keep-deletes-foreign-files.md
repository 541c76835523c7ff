# `backup --keep` deleted the user's files

**How it showed.** `storage-keep-deletes-foreign-files`: a file of the user's in `PLACE/chunks` was deleted.

**Cause.** Any name in `chunks/` that no kept manifest had was taken for an unused chunk. Any `NUMBER-*.json` in `manifests/` was taken for
a backup.

**Fix.** Only files directly in those folders count, and only if their names end in a checksum. A file that no manifest names is deleted
only if it also begins as a chunk does.

**Tests.** `pruning_deletes_only_what_a_backup_wrote` in `cli/tests/backup/places.rs`.

**Cost.** Pruning also reads the manifests that it deletes.
