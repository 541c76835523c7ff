# Writes ignored what they did not understand

`DELETE WHERE { ?s ?p ?o }` with `default-graph-uri=g`, which confines a query, emptied every graph. `?dry-run=true` committed. Only
`PUT /batches` refused unknown parameters: a withdrawal, a purge and the graph store did not, and a form sent to them was never read.

One layer now refuses any parameter or form on a request that writes, unless its route takes some, so a new route is strict by default.
Those that take some refuse the rest. `format`, `output` and `results` pass, since SPARQLWrapper always sends them. Queries stay lenient.

The same layer joins repeated list headers, of which only the first line was read, and refuses two different values of a single one.

`COPY <typo> TO <g>` emptied `g`, and so did a `MOVE` that was repeated after a timeout. A source that holds nothing is now an error, and with `SILENT`
nothing happens. That includes `DEFAULT`, though the standard says that it always exists: to a query here the default graph is the closure,
so a user who copies an empty unnamed graph over another has almost surely misunderstood.
