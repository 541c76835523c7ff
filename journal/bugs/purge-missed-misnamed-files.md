# A purge missed an old file under a live file's name

**Showed** once in a [check of the promises](../promise-checks.md) (P73), which had copied one file over another and then excused that. Staged, it showed every time:
after the purge, a node had the erased chunk in `files/` or `damaged/`, until the scrub and a repair had replaced it. On a large disk that takes hours.

**Cause.** A purge erased by name. A misdirected write or two swapped names leave old content under a name that stays.

**Fix** (`node/files/damage`, `clear_misnamed`). When a node erases, it reads the trailer of each file that stays, set aside or not. It deletes one that is of this cluster, has
neither checksum of the file on record, is no other file on record, and was not written under that name. So nothing goes that could be a damaged last copy.

That fix read the whole file, and then deleted by name. A repair could put a good copy there meanwhile, which was deleted although it counted. Now writes are held off
for a moment, and the name goes only if it still stands for the file that was read.

Stray sectors within a live file, and a misnamed file that this fails to read, are found by [reading all files](purge-missed-stray-sectors.md).

**Tests.** `a_purge_erases_a_chunk_that_a_disk_has_put_under_the_name_of_another`, `only_an_old_file_under_the_name_of_a_live_one_is_erased_as_misnamed`
and `a_good_copy_that_replaces_a_misnamed_file_is_not_erased_in_its_stead`.

**Cost.** One short read for each file, in a purge and at each start of a cluster that has been purged. No format has changed.
