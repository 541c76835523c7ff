# Lost records of old batches were not refilled from the archive

**Found** by the review of 0.4, with `storage-lost-records-not-refilled-from-archive`. With all copies of one volume gone, no batch was accepted again.

**Cause.** The archive refilled only chunks.

**Fix.** The page of a volume now also lists the volume's own file, and the leader puts that back, checked against its label. Repair does the rest, and the catalog needs no new command.
To make the records anew from the page was rejected: a page does not say where in a pack a chunk lies, so every chunk would have had to be written again too.

**Test.** `sealed_records_that_no_disk_has_are_refilled`, in `cli/tests/backup/archive_faults.rs`.

**Cost.** The archive holds sealed records twice. The first backup after the upgrade writes all pages again, but no chunk of a batch.
