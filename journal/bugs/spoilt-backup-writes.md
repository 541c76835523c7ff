# A spoilt write made a backup useless, or ruined the one before

**How it showed.** `storage-spoilt-chunk-write`: `salvage` succeeded with a spoilt chunk, and `backup` wrote one over a sound one.
`storage-spoilt-manifest-stays-last`: a spoilt manifest blocked `restore` and every later `backup`.

**Cause.** Writing did not look at what was there, `salvage` read nothing back, and a manifest that failed its check was left in place.

**Fix.** All writes go through `Archive::write_unless_sound`. It leaves a sound file alone, and reads back what it writes. A chunk gets three tries. If a manifest is damaged all the same, `backup` passes over it and says so. `restore` fails and
names the last sound backup: the damaged one may once have been complete, so going back unasked could lose batches and undo a purge.
`--keep` deletes nothing while a manifest is damaged.

**Tests.** `a_chunk_that_is_spoilt_as_it_is_salvaged_is_in_no_backup`, `a_sound_chunk_is_never_written_again`,
`a_manifest_that_is_spoilt_as_it_is_written_leaves_the_backup_before_it_the_last` and
`a_damaged_manifest_stops_no_backup_and_is_not_passed_over_unasked` in `cli/tests/backup/places.rs`.

**A part that was missed.** `storage-unread-manifest-stays-last`: a manifest stayed if reading it back gave an error, and not wrong bytes.
The test is `a_manifest_that_cannot_be_read_back_leaves_the_backup_before_it_the_last`. An older manifest that cannot be read still fails
`backup` and `restore`, since the error may pass.

**A failed backup deleted what another relied on.** Found by reading. Two backups of an unchanged cluster have the same manifest. The one that wrote it deleted it if it could not
read it back, although the other had reported success. Reading it twice only made that rarer. A chunk that read wrongly was deleted too, whichever backups had it.

A reader cannot tell a bad file from a bad reading, so no rule for deleting is right. A file is now written under a name that only its writer knows, read back, renamed, and read again.
A failure deletes only that draft. A chunk that could not be mended gets an empty draft beside it, so that the next backup reads it and does not go by its size.
In a bucket, a chunk that is missing is written under its name at once, since a bucket may keep what is deleted.
If a manifest is spoilt after its draft was read, the backup fails and it stays, like one that decays later.

The tests are `a_backup_that_cannot_read_one_manifest_leaves_it_to_another_that_relies_on_it`, `a_chunk_that_cannot_be_mended_is_neither_deleted_nor_trusted`,
`pruning_deletes_the_drafts_of_backups_that_broke_off` and `a_backup_that_can_read_nothing_for_a_moment_leaves_…`.

**What pruning left.** Found in the review. `--keep` missed two kinds of file that may hold erased data: those that a killed backup had not finished, which the store's listing hides,
and a chunk that could not be mended and was spoilt in its first bytes, which passed for somebody else's. It deletes both now
(`pruning_deletes_what_was_half_written_or_spoilt_and_nobody_elses_files`).

**Cost.** In a bucket, four more requests for a manifest, one of them a copy, and two more for each new chunk, one of which reads it. In a directory a new chunk is read once more, and its folder synced once more.
