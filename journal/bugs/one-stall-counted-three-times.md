# One short stall had a node left out of runs for five minutes

**Found by** CI, in one run of `busy::a_node_whose_runtime_is_kept_busy_keeps_its_lead_and_its_part_in_the_attempt`. A stall of 6 s ended the attempt with "node 1 is too slow", although that takes a cost of 10 s.

**Cause.** The coordinator summed the time that each round's save took. But three rounds are saved side by side, so a stall showed in each save that was under way. Printing the sums showed 6 s charged to two nodes, and 12 s to the third.
The test mostly passed because it stalls all three nodes, and so raises the typical time too. In use, one slow `fsync` of 4 s could cost a run an attempt and a node.

**Fix.** The cost that is held against the 10 s counts a third of each save, which is the least by which it holds up the run. The ratio to the typical member still uses the whole times.
To divide those too would let busy cores hide a slow disk. A disk that stays slow is now left out when it has cost 10 s, and no longer after about 3.

**Test.** `busy::a_stall_counts_once_however_many_rounds_are_being_saved` failed three times of three without the fix. The test that CI failed is unchanged.
The unit test `only_a_member_that_is_slow_in_itself_is_a_straggler` had one round, in which no saves can overlap. It now spreads the same times over three, expects the same verdicts and cost, and has a case for a short stall.
