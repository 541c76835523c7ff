# A write that names a dataset changes only its graphs

**The problem.** In Python, `dataset.replace("x:clinic", ...)` replaced a graph outside the dataset, unless the token was an admin's. The package checked the graph against the dataset's patterns, which only an admin may list.
Its 50 lines also missed quads that name another graph, imports, `update`, and `command("ingest", ...)`.

| option | |
|---|---|
| Tell every writer the patterns | The client would still have to parse each file and update to find their graphs. Not built. |
| A second option, `--within NAME`, beside `--dataset NAME` | It breaks no program. But `update --dataset lab 'DELETE DATA {...}'` would go on deleting from graphs that the update cannot see, and two options would differ in a way that nobody expects. Not built. |
| **`/datasets/NAME` before a write confines it** | Chosen. The node narrows the graphs that the caller may change, and the checks for confined tokens do the rest, on the rows. |

The refusal is a 400 if the token could have made the change, since the request is then what is wrong. Otherwise it stays a 403.

**What it costs.** An update can no longer read a dataset and write to a graph outside it. Use `CONSTRUCT` on the dataset, and ingest the result.
A token with one dataset and further `--graphs` need not name its dataset, and so can still update those graphs. The console no longer names a sole dataset for that reason. With several datasets, such a token must use `/store` or a patch.
A `DELETE DATA` without a graph now has to look up the graphs that hold its triples, as it does for a confined token.

**Tests.** `a_write_to_a_dataset_reaches_no_other_graph`, and `test_a_dataset_changes_only_its_own_graphs` in Python.
