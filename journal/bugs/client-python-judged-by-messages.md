# Python decided by the command's messages whether to send a graph again

**Found by** an independent test of the clients. `client-python-list-of-graphs-undoes-erasure` brought an erased person back, `client-python-dataset-is-half-applied` added only some graphs, and `client-python-withdrawn-graph-cannot-be-sent-again` was refused for good.

**Cause.** The package ran `ingest`, looked for two phrases in its output, and then repeated the whole list with `--again`. One graph's error hid another's warning, and a third phrase was unknown to it.

**Fix.** The package passes a hidden option, `--over-edits`, and the command decides for each file where it knows of the erasure. The second call is gone.

**Tests.** `test_each_rdflib_graph_of_a_list_is_judged_alone`, `test_an_rdflib_dataset_is_sent_again_whole` and `test_an_rdflib_graph_can_be_sent_again_after_its_withdrawal`. They follow the scripts, and were not run on the old code.
