# Terms were saved that tessera could not read again

**How it showed.** `input-langstring-spoils-export-and-erase`: an update, RDF/XML and JSON-LD saved a literal typed `rdf:langString` without a language.
The export was then refused as input, and `erase` failed on its own patch. A rule could conclude such a literal, and an update could save a term of 100 MB.

**Cause.** Each parser was trusted, and they check different things.

**Fix.** `check_terms` in `rdf/text` is passed by every triple of a document, every addition of an update, the literals of rules, and every line that is long or not canonical.
It bounds each term as it is stored, and so does the limit on a rule's values. No bound on triples would do, since rules and equality join terms anew. So a line has room for four such terms.
`STRDT` was checked already. A patch may delete the literal, and a term of any length, so `erase` works on what 0.2 saved.

**Tests.** `an_update_adds_nothing_that_could_not_be_read_again` in `cli/tests/sparql/as_sent.rs`, `nothing_is_added_that_could_not_be_read_again` and `the_longest_terms_can_be_read_again_...` in `owl/tests/syntaxes`, and a row each in
`a_value_of_over_16_mib_fails_the_run`, `rules/tests/parse.rs` and `srl.rs`.

**Cost.** A long line needs three times its size of the memory for uploads, and is refused if a node has less. Rules with such a literal are refused, and so is a `COPY` or `MOVE` of a graph in which 0.2 left one.
