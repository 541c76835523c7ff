# Keywords, scopes and markup were misread

An independent test of the clients found the first three, and the review of 0.4 the last. The tests are in `owl/tests/syntaxes`.

| script | cause | fix | test |
|---|---|---|---|
| `input-manchester-datatype-keywords-misread` | `integer`, `decimal`, `float` and `string` got the file's own prefix, so ranges were wrong. | They are datatypes, unless the file has a frame of another kind with that name. | `four_datatypes_are_keywords_…` |
| `input-bad-synonym-or-literal-is-misread` | Any word after an OBO synonym was its scope, and became a property. | Only the four scopes are, in any case. Another word is the synonym's type. | `the_scope_of_a_synonym_…` |
| the same | OWL/XML dropped elements within a literal, with their text. | They are refused. | `markup_in_a_literal_…` |
| `input-sssom-literal-objects` | A table of mappings to literals was called no SSSOM table. | The refusal says what it is. | `a_table_of_mappings_to_literals_…` |
