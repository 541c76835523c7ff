# Changes went long before their seven days were over

**Found by** the review of 0.4. The clock was a lead from the tests of its fixes.

**Showed** as a 410 for changes that were minutes old, with empty disks:
- after 65 loads of 21,000 triples, so an hourly load kept under three days;
- on a node whose clock was a week ahead. If that node led, it dropped the changes for all nodes.

Reading the code showed a third way: 53 loads of 19,000 triples fill the 2 million rows that small steps may have.

**Cause.** The limit of 64 large steps stood for the memory that their lists of segments take in the catalog, whatever the cluster's size. Loads just under the threshold
competed with edits for the rows. And a step's age was the difference between two single clocks.

**Fix** (`catalog/change_log`, `node/clock`).
- Large steps are limited by an estimate of that memory: an eighth of the smallest node's room for records, between 8 and 128 MiB. At least 64 stay, and at most 2,048.
- Once small steps fill half of their room, only those of under about 500 rows are kept as rows. The others are kept as large steps.
- Steps are dated and aged by the median of up to five nodes' clocks. A node asks at most every 10 seconds, and only when it needs the time.

**Not chosen.** To write large steps out as files would end the limits altogether. But every night would pay for its patch, and such files need copies, repair and erasing of their own.
To cap how far the time may advance in one step would keep a quiet cluster's changes for months.

**What remains** are the limits in the manual. A week of over a million rows in small edits still loses its oldest steps. A lone node has only its own clock.

**Tests.** `large_steps_are_kept_by_their_age`, `a_week_of_hourly_loads_displaces_no_small_step` and `one_wrong_clock_drops_no_changes`.

**Cost.** Up to 128 MiB more in the catalog, and more old segments on disks that have room for them. A site with one load a night keeps what it kept before.
