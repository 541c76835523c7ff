# Rot in a backup or the archive was never mended

**Found** by the review of 0.4, with `backup-rotten-chunk-is-never-mended`. One bit spoilt every later backup, and each was called complete.

**Cause.** Both compared only sizes.

**Fix.** `tessera backup` always reads the chunks that it relies on. The leader scrubs the last backup of the archive, manifest and pages included, and writes again what is bad. If it cannot, no further backup is complete.
To read it all every hour would take 100 GB of archive 28 MB/s for good. The scrub reads at most 8 MB/s, for a fiftieth of the time.

**Test.** `rot_is_mended_by_the_next_backup_and_in_the_archive_by_itself`, in `cli/tests/backup/archive_faults.rs`.

**Cost.** Every backup reads the whole last backup, as `--verify` and `--keep` did. The leader reads the archive once when it takes the lead, and then at most 160 kB/s on average.
