# A restart went on without its archive after 15 seconds

**Found** by the review of 0.4, with `backup-archive-unread-serves-old-version`. On old disks it served an old version, and used a number again.

**Cause.** A timer stood in for the only witness. A damaged page or manifest of the last backup was passed over likewise.

**Fix.** The cluster waits, and says why. An operator ends that with `tessera admin archive --off`, or by naming a place. A damaged last backup is passed over only if the catalog has noted that very backup, and so has all of it.

**Test.** `a_restart_waits_for_an_archive_that_it_cannot_read_until_an_operator_decides`, in `cli/tests/backup/archive_faults.rs`.

**Cost.** Availability. After a stop of the whole cluster or the loss of its quorum, and so after any restart of a lone node, every request is a 503 for as long as the archive is away, where it was 15 s. A cluster that keeps its quorum never waits.
