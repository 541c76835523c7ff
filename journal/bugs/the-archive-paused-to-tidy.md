# The archive took nothing in while it tidied

**Found** by the review of 0.4, with `archive-pauses-while-it-tidies`. With a bucket that answers in 50 ms, the lag passed a minute once an hour.

**Cause.** Tidying made thousands of requests one by one, between two backups.

**Fix.** It lists and reads beside the backups, eight files at a time. Only the deletion comes between two backups, in bulk, after those that were added meanwhile have been spared. Deleting beside them too was rejected: a new backup may rely on any file that it finds under its checksum. The script, which waited 65 s in vain, now takes 8 s in all.

**Test.** `backups_go_on_while_the_leader_tidies`, in `cli/tests/backup/archive_faults.rs`.
