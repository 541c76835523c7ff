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
