# Neighbours of the mended losses

Each mend of 0.4 was tried on other inputs of its kind. These were still answered 200 or exit 0.

| input | what happened | now |
|---|---|---|
| `CLEAR ALL` or `DELETE DATA` with `using-graph-uri=g` | Every graph lost triples. The parameter had been let through since the W3C harness sent it with all updates. | 400 unless the update has a `WHERE`. The harness sends it only then. |
| a purge with the body `{"dry_run": true}`, or with `If-Match`; an update with `If-None-Match: *`; `DELETE /store` with triples in its body | It was carried out. Only URLs and forms were checked. | 400, in the same layer. `{}` passes, and so does a body that is not JSON, outside `/store`. |
| `--replace` with one triple 500 times | It counted as 500, and left one of 1,000. | Repeats among the first three million triples do not count. |
| SSSOM with a repeated column, or a prefix with two meanings | The first column and the last meaning won. | Refused. |
| a helper relation that nothing concludes, or with another number of arguments; slips in both the namespace and the name of a built-in | The rule never fired. | Refused. Helper relations are checked when rules are given, and not when they are parsed, so a cluster that has stored such a rule goes on running. |
| `SUBSTR` with an integer beyond 64 bits | No value. | Its value. |

The console's edits also sent a bare number in `If-Match`, and no page named a lost batch. `verify` tried ten times on stored rules that this release refuses.

**Taken back.** 502a5dff also refused an order against an ill-typed constant, such as `"2020-13"^^xsd:date`. But `math:notGreaterThan` holds between such a term and itself, and the random rule sets, which have some, were refused.

**What held.** 1,040 random updates from four clients on three nodes, under four rule sets, gave the same closures as a replay one by one. They read through paths, negation, graphs,
searches and cliques. Pages of ten kinds of query from three nodes fitted their whole answers. So did the refusals of cut archives, patches and `SERVICE` answers, and of text that is not UTF-8.

## The last ones
| input | what happened | now |
|---|---|---|
| a rule that compares or computes with an ill-typed constant, in either syntax | It never fired for real data. | Refused when it is given, after all. That it holds for that very term is no reason to take it: a triple pattern says that better. The random rule sets that go through a cluster use an unknown datatype, which has no value either. The engine's own random tests keep the ill-typed one. |
| QLever's answer with a `result-size-total` above its rows | It was taken for whole. | It counts as capped, like Virtuoso's. This was tried on a scripted endpoint, and not on QLever. |
| a lost batch that is withdrawn | It was listed with 0 triples, since the count came from its chunks. | The count comes from its content hash, whose second half it is. A new field would have had to pass through backups, salvages and volumes, and would not have helped batches that are already given up. |
| `restore` of a backup that ends below `--last-seen` | No word of what is missing. | A warning. It cannot be an error, since the manual says to give a higher number if in doubt. |

`input-failed-import-pass-is-ignored` lost its scene when Turtle stopped using a sandbox. `cli/tests/storage/imports.rs` now kills the parser of a file in OWL's functional syntax.
