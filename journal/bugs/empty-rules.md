# An empty file of rules turned inference off

A failed download, or an ontology given as `--rules`, replaced the rules by none, with status 0. On a cluster the next version then lacked every derived fact.

A file is now refused where it is given if it has no rule, even beside other rules, since its own may be the ones that were lost. The built-in set `none` says that no rules are meant.
An empty list could not say that, because it has always meant `owl-horst`. Stored rules and those of a backup are not checked again, so they keep working.

Plain facts alone count as no rule. `{} => { ... }` and SPARQL-RL's `DATA` say that facts are meant as rules, so they pass.

Two neighbours: a restore over HTTP took a built-in set's name without a text for an empty file, and Python's `validate` computed `owl-horst` though it said that it used no rules.

These scripts of the known bugs read their data with an empty `none.n3`, so their scene now needs `--rules none`: `input-carriage-returns-drop-the-file`, `input-jsonld-drops-statements`, `input-obo-bad-line-half-read`,
`input-rdfxml-crlf-alters-literals`, `input-rdfxml-drops-statements`, `input-sssom-open-quote-drops-rows` and `input-xml-entity-in-comment-wins`.
