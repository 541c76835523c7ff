# Which parameters a request may have

**The problem.** Writes refused what they did not obey, and reads did not. `/sparql?dataset=public` and `/versions/latest/triples?graph=x:public` answered 200 with every donor's triples.
A query with `infer=true&infer=false` took one of them, and `triples?since=1` was accepted because two routes shared a struct.

The check of writes was in four places: a list of the routes that take any parameter, `deny_unknown_fields` on each of their structs, a list of the routes that take `draft`, and a list of names for updates.

| option | |
|---|---|
| Add the reads to those lists, and `deny_unknown_fields` to nine structs | A struct that forgets the attribute is open again, which is how reads came to be open. The error is serde's, and cannot say what to write instead. Not built. |
| A table of routes and names in the code | It would repeat `openapi.yaml`, line by line. Not built. |
| **Read the names from `openapi.yaml`** | Chosen. The three lists are gone, a new route takes nothing until it is described, and the error lists what the route takes. |

The description is parsed once, by the first request that has a parameter. That brings a YAML parser into the binary, which only the tests had used. It reads no input but that file.
Holding the routes against the description found one gap: `GET /store` obeyed `at`, and did not say so.

## What is still ignored
A parameter is harmless if the answer has no more data than its sender asked for. That often depends on the value: `queryLn=SPARQL` and an empty `should-sponge` are, and `queryLn=serql` and `should-sponge=grab-all` are not.
RDF4J's bindings (`$name`), `baseURI` and Virtuoso's `maxrows` change the answer, and are refused. So are `v` and `timestamp`, which some use against caches, since they may as well mean a version or a date.
The names come from our memory of those clients. Only SPARQLWrapper, rdflib, Jena and curl are run by the tests.

Virtuoso's form sends `timeout=0` for no limit. That was a limit of no time, and now leaves the usual one.
The console's page takes anything, because an OpenID provider adds parameters of its own to that address.

**Tests.** `no_operation_ignores_a_parameter` and `a_read_with_a_parameter_that_would_be_ignored_is_refused`.
