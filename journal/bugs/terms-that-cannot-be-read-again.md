# Terms were saved that tessera could not read again

**How it showed.** `input-langstring-spoils-export-and-erase`: an update, RDF/XML and JSON-LD saved a literal typed `rdf:langString` without a language.
The export was then refused as input, and `erase` failed on its own patch. A rule could conclude such a literal, and an update could save a term of 100 MB.

**Cause.** Each parser was trusted, and they check different things.

**Fix.** `check_terms` in `rdf/text` is passed by every triple of a document, every addition of an update, the literals of rules, and long lines that grow when escaped.
It bounds the whole triple, since that is what must fit a line. `STRDT` and the length of a rule's values were checked already. A patch may delete the literal, so `erase` works on what 0.2 saved.

**Tests.** `an_update_adds_nothing_that_could_not_be_read_again` in `cli/tests/sparql/as_sent.rs`, `nothing_is_added_that_could_not_be_read_again` in `rdf/tests/syntaxes`, and a row each in
`rules/tests/parse.rs` and `srl.rs`.

**Cost.** The 16 MiB are now for a triple, and not for each term. Rules with such a literal are refused, and so is a `COPY` or `MOVE` of a graph in which 0.2 left one.
A longer triple that 0.2 saved fits no patch: `erase` says so, and works after a `DELETE WHERE`.
