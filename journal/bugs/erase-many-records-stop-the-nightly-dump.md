# After 250,000 erased records, each dump of their source was refused

**Found by** a review of 0.6.

**How it showed.** 400, each night.

**Cause.** The sieve kept three entries for each row of a path, although the filter had those records.

**Fix.** A row between known nodes is dropped and forgotten. See [whose a node is](../whose-a-node-is.md).

**Test.** `a_record_stays_out_of_a_source_that_lacks_its_link_and_known_ones_are_no_leads` in `writes/src/belonging/hospitals.rs`.
