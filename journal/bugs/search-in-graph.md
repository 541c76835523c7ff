# Other graphs crowded out the labels of a search

**Shown by** `query-search-in-graph-cut-short`. **Cause:** the 1,000 closest labels were chosen among all graphs, and only then matched in those of `FROM` or `GRAPH`.

**Fix.** In such a search the owners list every match that could still be among the closest, and `query/closure/literals` keeps those that the graphs hold. `GRAPH ?g` takes 1,000 for each graph.

**Test.** `a_search_takes_the_closest_labels_of_the_graphs_that_it_reads`.

**Cost.** It has smaller pages, and looks up the quads of each candidate. The request has one more field. A search of the closure is as before.
