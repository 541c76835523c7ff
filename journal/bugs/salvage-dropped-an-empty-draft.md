# A salvage left out a draft without changes

**Found** by an independent test of backups. A quiet night leaves its draft empty, and after `salvage` and `restore` the job's `draft publish` got 404.

**Cause.** The history file knew a draft's name only from the records of its changes.

**Fix.** A draft that begins empty gets a record of its own, and its creation is confirmed as a setting is. The salvage takes it if it is still open and no change of it is on record.
If any record may be missing, it is left out and named as before: its changes may be among those, and to publish it empty would hide that loss.

**Test.** `a_restore_keeps_copies_retention_and_empty_drafts` now also looks at the salvage.

**Cost.** One more round trip to create an empty draft. A disk that only 0.4 has written has no such record.
