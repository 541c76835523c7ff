# A bit that flipped in the spool was saved and published

**Found** by the review of 0.4, with `spool-damaged-upload-is-acknowledged`. An upload waited in a file, one bit of that flipped, and a dose of 100 was acknowledged as 900.

**Cause.** The spool had no checksum, and the chunks got theirs only afterwards.

**Fix.** The spool keeps a checksum of each 64 KiB in memory, and gives out no byte of a block before that has passed. One checksum at the end would have let the parser see the damage first, and blame the sender with a 400. Now it is a 503.

Every other file that is written and read back was looked at. Rows that queries spill, the engine's scratch blocks, the sums of comparisons and the index of sealed ids have their own checksums. A dataset's deletions are chunks.
A peer's request waits in a file only if it is a part of a file, which is checked against its label. The command's spool holds chunks, or zstd with a checksum.

**Test.** `an_upload_that_is_damaged_while_it_waits_for_its_turn_is_not_saved`, in `cli/tests/storage/remnants.rs`.

**Cost.** 64 KiB of memory for each spool that is being read.
