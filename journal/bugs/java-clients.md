# What Jena and RDF4J could not do

**A password in Jena's `AuthEnv` got 401.** A node offered `Basic` and `Bearer`. Jena 5.6 then picks `Bearer`, even if it has a password and no token.
Against a mock server, two lines failed, and so did both schemes on one line, which was the first guess. Only `Basic` alone works. So that is offered,
unless the request had a bearer token or came from a browser. The price is that Jena's `setBearerTokenProvider`, which waits for a `Bearer`
challenge, is no longer asked. `setBearerToken` sends its token at once, and works.

**`loadDataset` got 400.** It posts quads to the graph store without naming a graph. That now adds them. `fetchDataset` and `putDataset` are still refused.

**RDF4J could not add 20,000 triples in one transaction,** which it sends as one `INSERT DATA`. An update had a query's limit of 1 MiB. It may now have
12 MiB, which is all the room for long bodies on the smallest node. So only a writer who states the length gets more than a query's share.
