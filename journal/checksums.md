# Checksums from the memory that made the bytes

## The problem
Two promises were broken from outside in 0.1, and they had one cause: a file vouched for itself.
- A segment got its checksum when it was *read back* from `staging/`. A bit that had flipped before was summed with the rest, so
  both copies passed every transfer and every scrub. Readers saw a bad block, asked for a check of the whole file, and were told
  that it was sound. So nothing was ever repaired.
- The catalog knew a file by its name and size. Every cluster has a `1-7`, and another cluster's passes its own checksum. Opening a
  segment did not even look at the checksum that covers its name, so two segments could swap names.

## Options
Only the last was built.
- *The cluster's id in each file.* It misses a name that is used again after the catalog was rolled back, and does nothing for `staging/`.
- *One checksum of the whole file in the catalog, compared with the trailer on opening.* The trailer is only a claim. Another
  segment's content in front of the right trailer opens, and all its blocks pass.
- *The same, checked by reading the whole file on opening.* A starting node would read its whole disk.
- *A tree of page checksums around every file.* Segments would be checked twice, and small blocks read as whole pages.
- *The checksum of the segment's table of contents in the catalog.* Enough for segments, but the file store would have to know
  each kind of file.
- **Two checksums in the catalog: of the whole, and of the last 256 bytes** (7648bda). The tail holds the checksum of the table of
  contents, and that table those of the blocks. So one read of 272 bytes ties every block to the catalog, and the file store need not
  know why. Chunks are always read whole. Both sums are taken as the bytes leave memory, after the blocks there have been checked.

The file store now takes a `Label` (name, size and checksums) where it took a name, so no reader can forget the check. Files lie on
the disk as before, and their trailers still show damage where there is no catalog. The costs are 16 more bytes of catalog for each
file, one more pass of xxh3 over a new segment in memory, and one short read for each file when a node starts. None was timed.

## What we found on the way
- Only a node's *own* catalog may call its file foreign. If the label in a request could, a node of another cluster would make it
  discard good copies. So the receiver compares, and the source is merely asked to look.
- A bundle from another cluster's disk would have been written over the good copy that had just been fetched. A bundle now replaces
  only a file that fails its own trailer.
- A copy that arrived bad from a sound source was nobody's fault, so attempts would go on using a disk that spoils what it writes.
  Now that disk is left out.
- A backup wrote its manifest without reading its new chunks back. Now it reads them, which doubles its traffic with the archive.
- Recomputing a segment with no good copy needed no change. It had never been told of the loss.
- Our first test of swapped names passed at 0.1: it restarted the node, and the scrub at the start won the race. The test now swaps
  them under a running node, and at 0.1 the run fails.
- The test of `verify` had forged segments on the disk, which are now refused before `verify` sees them. It now records its
  forgeries in the catalog as merges.

## Limits
xxh3 guards against accidents, not against someone who can write to the disk. Reading back may be served by the page cache, so a
bad write beneath it is left to the scrub. Another cluster's files whose jobs have numbers that this cluster has not reached stay
on the disk, unread, until it does.

## The scrub and the page cache
The scrub dropped each file from the page cache and read it in again, so that it saw the disk. With a store of 1.5 times the cache, the next night then read 627 MB, against 60 to 121 otherwise.
It now reads with `O_DIRECT`, which neither drops pages nor adds any. Where a file system refuses that, it does as before. A test counts that it reads the disk and fills no cache. The next night has not been measured again.

My first version did this for every check. That was wrong: a check that follows a failed read must drop the cached pages, since they may be what is damaged, and a chunk that is checked before a run should stay in the cache.
