# A sorted dump was read once for every second cell of an erased person's list

**Found by** a review of 0.6.

**How it showed.** The night took 80 times as long.

**Cause.** Each pass followed links only within a chunk.

**Fix.** From the seventh pass on, a node gives the links of whole structures, which it has found for the comparison anyway. That reads its files twice more, so shallow structures do without. A source's first release is not compared, and still takes a pass for each step between chunks. See [whose a node is](../whose-a-node-is.md).

**Test.** `a_long_list_whose_cells_lie_in_many_chunks_takes_few_passes` in `cli/tests/runs/erase_unsettled.rs`.
