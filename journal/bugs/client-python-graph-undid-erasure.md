# An rdflib graph brought an erased person back

**Found by** an independent test of the clients, in three ways.

| script | cause | fix |
|---|---|---|
| `client-python-parsed-graph-undoes-erasure` | Each parse gives blank nodes new labels, so the same file was a new batch each night, and nothing tied it to the erasure. | The temporary file is named by a hash that leaves out the labels. `ingest` refuses it if an erasure or a purge has touched the last batch of that name. |
| `client-python-graph-undoes-deletion-and-purge` | A graph goes over edits, but not over erasures. Only `erase` counted as one, and not a deletion with `admin purge`. | A graph whose batch has lost triples to a purge is judged like a file. |
| `client-python-graph-and-patch-is-half-repeated` | A list went to one command for its graphs and another for its files. The first took the patch for an edit. | One command gets the whole list, and `--over-edits` names the graphs' files. |

**Why the labels are not made canonical.** Then the second of two graphs that each say `[] a :Reading ; :value 1` would add nothing, although it is another reading. For the same reason such a graph is refused and not passed over:
equal hashes do not show that it is the same data.

**Costs.** A graph with blank nodes whose labels never change gets a new id once, so to repeat its `extend` across the upgrade adds those nodes again. The package now makes a pass over the lines with a regular expression.

**Tests.** `test_a_file_that_is_parsed_anew_brings_back_nobody_who_was_erased` and `test_a_graph_and_its_patch_are_repeated_together`.

**After an independent test.** The first fix refused a graph whose last batch had lost triples to any purge, so a job with a staging graph stopped after each routine one (`client-python-routine-purge-stops-job`).
It now refuses only if an edit may have removed them. The test is `test_a_routine_purge_stops_no_job_whose_graph_has_blank_nodes`.

**After a second test.** That mend let `replace` undo a deletion and its purge again, since the cluster lists nothing for a replacement that only edits have followed. A case of the first test covers that, and had not been rerun.
A graph that has lost triples now goes through only if steps of its job are listed, and nothing else.
The same test found that [an erasure's note](erase-undone-by-file-of-a-discarded-draft.md) on such a graph stopped it for good, as each parse has a new id (`client-python-note-stops-job-for-good`).
The note is now held against the last batch of that name, if there is one: `test_an_erasure_beside_a_draft_stops_a_graph_with_blank_nodes_only_once`. No tester has tried these two mends.
