# The console showed no corrections of a source that has a name

**How it showed.** In a picture, Sources counted one correction of a source of quads, and that source's page said "None." three times.

**Cause.** The page gave the source's name as `graph`. That is right only for a source of one graph.

**Fix.** It lists all corrections, and keeps those that touch the source's graphs, as the counts do. So it also shows a correction's rows in other sources, which Retire takes back too.
A parameter `source` would send less, but only the console would use it. Retire now asks first, and a reader gets no links to the pages of batches, which are closed to that role.

**Test.** `a_source_of_several_graphs_has_the_corrections_of_them_all`, in `drafts.py`.
