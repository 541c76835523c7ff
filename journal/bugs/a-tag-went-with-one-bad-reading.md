# A tagged version was deleted as soon as one segment seemed lost

**Found** by reading every place that gives a version up. With one copy of segments, as on one machine, a single failed read was enough.

**Cause.** A node sets such a file aside and reports it. The catalog then dropped the version, and with it all its other files. When the file read well again, nothing referred to it.

**Fix.** A tagged version is only marked as broken. It answers 410 as before, but keeps its files until the tag is deleted, and is whole again once any node has the segment. So it is for its datasets. Versions without a tag are dropped as before.

**Test.** `a_tag_comes_back_with_a_segment_that_only_seemed_lost`, in `cli/tests/storage/remnants.rs`.

**Cost.** A lost tag takes disk until it is deleted.
