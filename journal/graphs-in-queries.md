# Named graphs in queries, and updates

## Two kinds of key in one query
The default graph is the closure, in which a clique is one key. A named graph is what it asserts, in which every term has its own. The
evaluator had one view for a whole query, and caches a term's key in its row. Tagging each key with its view would have touched every
step. But nothing inside `GRAPH` can read the default graph, so the boundary is clean: terms are fetched on the way in and out and their
keys forgotten. A query that reads only named graphs runs wholly among asserted terms, and counts without fetching any.

## `GRAPH ?g`
The standard runs the inside once for each graph. Making the graph a fourth place of every triple pattern is cheaper, but differs as soon
as the inside has a subquery, a path, an empty group or the graph's own variable: a count must give a 0 for each graph, and a `LIMIT`
holds for each. Running everything per graph would read the quads once for each of a thousand graphs. So both are there, and the
fourth place is used where it is the same. Random queries are held against `spareval`, to which `GRAPH ?g` is given as a union over
the graphs, so that the check does not rest on its own reading of that variable.

Quads lie where their triple hashes to, and have no order by object. A pattern with a subject or an object is matched among all asserted
triples first, and so costs its matches in all graphs and two round trips. Other patterns are scans at the owners. Unlike the default
graph, a star is not joined at its owner, and counting is done by the reader.

Three nodes with two workers each, a debug build on a busy 32-core machine, one run each; 1.1 million triples in 1,001 graphs:

| | seconds |
|---|---|
| `GRAPH ?g { <s> ?p ?o }`, with the fourth place | 0.003 |
| `GRAPH ?g { <s> <p>+ ?o }`, once for each graph | 0.89 |
| counting all quads; those of one graph of 100 | 0.33; 0.005 |
| counting a star of 86,941 rows in `GRAPH ?g`; the same with `infer=false` | 0.15; 0.017 |
| `INSERT DATA` of one triple, until it is published | 0.05 |
| `DELETE DATA` of one, which is a rebuild | 1.9 |
| `COPY` of a million triples | 2.8 |

## An update is parsed one operation at a time
`spargebra` rewrites `COPY` and `MOVE` into a drop, an insertion with a `WHERE`, and another drop. From its output one cannot tell which
operation came first, nor that this `WHERE` must read the unnamed graph and not the closure: `COPY DEFAULT` would have asserted every
inferred fact. It also takes `PREFIX` only before the first operation. So the tokens are split at each outer `;`.

Letting a later `WHERE` see earlier operations would take a run between them, and the request would no longer be one batch. That limit
costs ten W3C tests. The others that fail need `LOAD` or optional parts of the graph store.

## Waiting for the seal
A batch that arrives while a run publishes gets a 503, and our own client retries. rdflib and Jena do not, and every update starts a run,
so two writers would often meet that moment. Updates therefore wait for it on the node, for as long as any batch waits for an election.
