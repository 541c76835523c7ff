# A restart went on without its archive after 15 seconds

**Found** by the review of 0.4, with `backup-archive-unread-serves-old-version`. On old disks it served an old version, and used a number again.

**Cause.** A timer stood in for the only witness. A damaged page or manifest of the last backup was passed over likewise.

**Fix.** The cluster waits, and says why. An operator ends that with `tessera admin archive --off`, or by naming a place. A damaged last backup is passed over only if the catalog has noted that very backup, and so has all of it.

**Test.** `a_restart_waits_for_an_archive_that_it_cannot_read_until_an_operator_decides`, in `cli/tests/backup/archive_faults.rs`.

**A bug of that fix.** An independent test of the fixes found it, with `archive-one-hung-read-keeps-cluster-down`. One read that hung for good kept the cluster down without a reason, even once the folder was sound again.
A small read of a folder is now given up after 10 s, reported and repeated. Writes and deletions are not, since one that landed late could spoil a later backup. The test is `a_read_that_hangs_for_good_is_reported_and_repeated`.

**Cost.** Availability. After a stop of the whole cluster or the loss of its quorum, and so after any restart of a lone node, every request is a 503 for as long as the archive is away, where it was 15 s. A cluster that keeps its quorum never waits.
