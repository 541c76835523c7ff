# Copies, repair and collection

**The problem.** Chunks and segments must keep their copies through lost machines and old, empty, full or decaying disks, and the files
of failed uploads, failed attempts and dropped versions must go, without any of this being able to delete something that is needed.

## One loop
Each node compares its disk with its copy of the catalog twice a second, reports what is missing, fetches what belongs to it, and gives
up what does not. Corruption is turned into absence by moving the file aside, so there is no second path for it. I first sketched repair
as a push by each file's first live holder; the pull won because it serves chunks and segments alike and needs no election of a pusher.

The pull has a flaw that the push had not: the catalog picks the node that should fetch a chunk, and cannot know that its disk is full.
That chunk would have stayed short for good. I saw this by reading; the first 21 tests passed with it. Now the next node in line
steps in after ten seconds, the one after it after twenty, and surplus copies are given up as usual. Segments got theirs [later](cluster-review.md).

Measured once, with a release build of c6010bc on a busy 32-core machine: after one of five nodes was declared gone, its 181 chunks
(about 190 MB) had their copies again in 1.5 s. The 15 s of `--gone-after` come before that.

## The checksum
It is a trailer in the file, seeded with the file's name, and travels with every copy. Only reasoned about: in the catalog it would add to
every checkpoint's record; beside the file it would double the syncs. The first draft mapped files into memory, and was dropped before it
ran, because a truncated file or a bad sector would then kill the node instead of returning an error.

The table of damages against ways of reading found one bug: when a source had already discarded its corrupt copy, the request to check
it turned "corrupt" into "missing".

## Collection needs no clock
A file's name includes the job that made it, and a closed job can record nothing, so "its job is closed and nothing refers to it" stays
true once it is true. An old copy of the catalog only keeps too much, with one exception: it cannot know of a later fetch. So a fetch
opens its job, and then waits for any collection that began before.

The collector is more careful than the catalog requires. It never deletes a copy of a file that is short of copies, even one that is not
on record: a node that was started once without its disk mounted may come back with the last good one. Such a copy is checked and taken up.

## A full disk
Files stop at a reserve, so that our own writes never starve the catalog's log. Somebody else's writes still can; the test fills a real
64 MiB file system to the last byte under one of three nodes, sees 503, frees it, and sees 201 without a restart.
