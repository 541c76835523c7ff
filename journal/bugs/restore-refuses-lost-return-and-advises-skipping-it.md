# A client was told to skip a return that the backup lacked

**Found by** an independent test of [the refusal of repeats](../repeats-after-a-restore.md).

**How it showed.** After the backup a source went back to an old file, and sent a patch on that. After the restore the return was refused, with the advice to go on. So the patch landed on the faulty release.

**Cause.** The command cannot tell a repeat that the backup has from one that it lacks, but the error and the manual took each for the first kind.

**Fix.** The error names the restore's last batch and its time. An upload from after that needs a new `--id`, before anything that follows it.
The time of the file's own batch would not do, since an unchanged release leaves no record. A refusal now lists the batches once.

**What is left.** A refusal leaves no record. So a job that ignores the exit status can still send its patch onto the wrong release.

**Test.** `a_refused_return_is_told_where_the_restore_ends` in `cli/tests/backup/replays.rs`.
