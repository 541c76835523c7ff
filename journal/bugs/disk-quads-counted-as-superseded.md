# Quads were counted as superseded while they were in force

**Found by** a reading of the code, in an independent test.

**How it showed.** A node overrated what a purge would free, once the `--graph` of a file of quads had been replaced.

**Cause.** It went by the graph of the request.

**Fix.** It goes by the graphs that the rows name. So it now also counts quads that were sent without a graph.

**Test.** `quads_are_superseded_once_all_their_graphs_are_replaced`.
