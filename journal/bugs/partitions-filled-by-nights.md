# A closure that grew by nights failed at a partition's cap on terms

**Found by** the review of 0.4, in [our own notes](../partition-count.md).

**How it showed.** With the cap lowered by a failpoint, the run tried again for a minute and then failed, as every later one would until somebody asked for a rebuild.

**Cause.** A closure keeps its first number of partitions, and a full one was a panic like any other.

**Fix.** It is a fault of its own. The same run then builds the closure from the batches, in at least twice as many partitions, whatever `init --partitions` said. That goes for drafts and datasets too, and for the lower cap on predicates.
With 4,096 partitions the run fails at once.

**Test.** `a_closure_that_outgrows_its_partitions_is_rebuilt_in_more`: a night, a draft and a rebuild. No closure of the real size was made.

**Cost.** That night takes as long as a first run. A later rebuild chooses its number anew, and may have to double it again. The cap of 68 billion terms under `.srl` rules and `owl-el` stays: 12 billion triples have about 8 billion, and lifting it changes how predicates are stored.
