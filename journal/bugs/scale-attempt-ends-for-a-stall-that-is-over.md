# An attempt was ended for a stall that was over

**Found by** a review of 0.6, after [a trial on 200 machines](../two-hundred-machines.md). A worker that was held up once for 12 s went on at full speed, and its node was then left out as "too slow".

**Cause.** Sums over the whole attempt took one past stall for a lasting speed.

**Fix.** A straggler must have lost 5 s without its worst round, and what it has lost fades while it keeps up. So a node that is truly slow is found one round later.

**Test.** `a_stall_that_is_over_makes_no_straggler`.
