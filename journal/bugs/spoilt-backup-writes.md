# A spoilt write made a backup useless, or ruined the one before

**How it showed.** `storage-spoilt-chunk-write`: `salvage` succeeded with a spoilt chunk, and `backup` wrote one over a sound one.
`storage-spoilt-manifest-stays-last`: a spoilt manifest blocked `restore` and every later `backup`.

**Cause.** Writing did not look at what was there, `salvage` read nothing back, and a manifest that failed its check was left in place.

**Fix.** All writes go through `Archive::write_unless_sound`. It leaves a sound file alone, reads back what it writes, and deletes what
stays damaged. A chunk gets three tries. If a manifest is damaged all the same, `backup` passes over it and says so. `restore` fails and
names the last sound backup: the damaged one may once have been complete, so going back unasked could lose batches and undo a purge.
`--keep` deletes nothing while a manifest is damaged.

**Tests.** `a_chunk_that_is_spoilt_as_it_is_salvaged_is_in_no_backup`, `a_sound_chunk_is_never_written_again`,
`a_manifest_that_is_spoilt_as_it_is_written_leaves_the_backup_before_it_the_last` and
`a_damaged_manifest_stops_no_backup_and_is_not_passed_over_unasked` in `cli/tests/backup/places.rs`.

**A part that was missed.** `storage-unread-manifest-stays-last`: a manifest stayed if reading it back gave an error, and not wrong bytes.
Now `add_manifest` deletes it after any lasting failure, and syncs that, unless a file of that name was there before: that one is another backup's.
The test is `a_manifest_that_cannot_be_read_back_leaves_the_backup_before_it_the_last`. An older manifest that cannot be read still fails
`backup` and `restore`, since the error may pass.
At first an error that passed was enough, and that deleted a sound manifest which an overlapping backup had already reported as its own.
Now the chunks must be listed, and the manifest must then fail a second reading (`a_backup_that_can_read_nothing_for_a_moment_leaves_…`).

**Cost.** One more request for a manifest. Two more requests for each new chunk, one of which reads it.
