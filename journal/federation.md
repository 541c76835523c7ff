# SERVICE, and the list of running queries

Of the 1,227 queries in sib-swiss/sparql-examples, 105 were refused, all for `SERVICE`. With their 29 endpoints allowed, all are now planned. One of them also needed the cast `xsd:int`.
They were only planned: no test sends anything beyond loopback. The W3C's seven tests of federation pass, with graphs of one cluster as their endpoints. It landed in 209479a.

## What is sent
`spargebra` can print a pattern, but it drops the parentheses of arithmetic and lets a filter's scope grow. So the endpoint gets the user's own text, with prefixes
written out. To carry that through the parser, it is wrapped into the pattern as a filter on a string, which needs no table beside the query and works in updates too.

## How it is joined
The first design treated it like a subquery: the other side of a hash join, started from the values of the join's keys. That reuses the table, which asks for each value once. But keys must be bound
for certain, and the commonest federated query makes its key with `BIND(IRI(CONCAT(…)))`, which may fail. Nothing would have been sent, and the whole endpoint fetched. That design never
landed. Now the step takes any rows, groups them by which variables they bind, and joins them itself. A value that comes again in a later batch is asked for again.

The planner knows nothing of another endpoint, and either fixed guess is ruinous for half of the queries: sending all proteins, or fetching them. So a `SERVICE` stays where it was written.
A plan that has one is not spread over the cluster, because trials and tasks may be repeated, and an endpoint need not answer the same twice.

## What keeps it safe
- The sandbox has no sockets, so the node sends the request, and hands over the answer a piece at a time. Only the sandbox parses it, within the query's memory and time.
- "Begins with" is decided on the parts of a parsed URL, and at a segment's end. Encoded dots and slashes are refused, and so are the parameters `query` and `update`, with which a reader
  could have made a node send an update.
- A failure is 424 and not 502, which our own client would have retried on every node for five minutes. A cancelled query is 422 for the same reason.

## Running queries
The list is in each node's memory, and `/queries` asks all nodes. Keeping it in the catalog would have cost every look-up a commit, and left texts in the log for a purge to erase. A node ends the queries on earlier versions
before it reports a purge done, and the node that lists leaves them out in any case.

## Endpoints that are not like tessera
Until now `SERVICE` had met only tessera and mocks. Against Debian's Virtuoso 7.2.5, a `COUNT` gave 10,000 of 25,000 with status 200, and a join on a string depended on the order of the query.
`crates/cli/tests/sparql/virtuoso.rs` now starts a real one. QLever has no package, so its answer is imitated.

**Answers that are cut.** Virtuoso answers 200 and says so only in headers: `X-SPARQL-MaxRows` at its cap, `X-SQL-State: S1TAT` at its timeout. It is often our own batch of 200 values that meets the cap, so a capped batch is asked for
again in halves, and only one row by itself is a failure. The header counts only if that many rows came. Not chosen:
- Paging with `OFFSET`. Without a total order the pages need not fit, and blank nodes could not be matched between them.
- Keeping the smaller batch for later requests. One hub would make every later request a single row.
- Halving after a timeout. An endpoint that always times out would be asked 399 times under `SILENT`.

**Literals.** Virtuoso keeps `"a"` and `"a"^^xsd:string` apart, so both must be sent, and then a store of RDF 1.1 answers twice.

| form of `VALUES` | seen on Virtuoso |
|---|---|
| both spellings inside `SELECT DISTINCT`, which a store of RDF 1.1 would merge. My first choice. | strings right, but `"a"@en-gb` is lost, and one stored `5` comes three times for `5`, `5.0` and `"5"^^xsd:int` |
| two plain columns, as 0.3 sent | the same two faults, which nobody had reported |
| a further column that numbers the rows | tagged texts are still lost, but each solution says which row it matched |

So rows with literals are numbered, and a solution counts only if it spells its values as its row did. That needs no knowledge of the endpoint and no comparison of solutions. It would count twice on an endpoint that matches both spellings and echoes
each as it was sent; I know of none. A tagged text is sent only as the sole column, and is otherwise joined here. On a store of RDF 1.1, a join on one string now fetches each solution twice.

**Reading.** `sparesults` refused QLever's `meta` after the solutions, and Virtuoso's `nodeID://b1`. JSON is now streamed through `serde_json`, and shares its terms with the reader of XML. Virtuoso's JSON writes `true` as `1`, and its XML does not.
