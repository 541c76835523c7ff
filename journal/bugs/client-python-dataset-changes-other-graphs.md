# In Python, a dataset's methods changed graphs outside it

**Found by** an independent test of the clients, with `client-python-dataset-changes-other-graphs`: `replace` and `withdraw` deleted other graphs' data, and `extend` saved where the dataset could not see it.

**Cause.** Only reads and updates were told the dataset.

**Fix.** These methods check the graph that they are given, or those of the batch, against the dataset's patterns. Quads and imports still go to the graphs that they name, as an update's `GRAPH` does.
This guards against a slip. Only a confined token keeps a writer out of other graphs.

**Test.** `test_a_dataset_changes_only_its_own_graphs`.

**After an independent test.** The first check missed quads sent with a graph, deletions from every graph and `CLEAR`, and refused a TriG file of the dataset's own graphs. All four are in the test now.
