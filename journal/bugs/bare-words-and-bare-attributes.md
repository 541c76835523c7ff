# Bare words became IRIs, and valid XML was refused

Independent tests found these by comparing with the OWL API and the standards. The tests are in `owl/tests/syntaxes`.

| script | cause | fix | test |
|---|---|---|---|
| `input-manchester-infinite-float-becomes-iri` | A word was judged by its spelling alone. So `INFf` and `True` became IRIs under a data property, and an individual named `17` became a number. | The place decides. Where the property is declared in another file, a word that resembles a literal and is no declared individual is refused. To refuse every undeclared word there, as the OWL API does, would have refused files whose imports declare it. | `a_bare_word_is_…` |
| none | In functional syntax a bare `5` was a cardinality anywhere, and so got a wrong datatype. | It is one only in a cardinality restriction. | `refusals_say_what_is_wrong` |
| `input-rdfxml-attributes-without-prefix-refused` | The parser lacks section 6.1.4 of RDF/XML. | The scanner gives those five attributes a prefix, and names any other that has none. | `five_attributes_need_no_prefix` |
| `input-xml-entity-declared-later-refused` | The parsers expand an entity where it is declared. | The DOCTYPE is sorted so that each entity follows those that it uses. One that cannot be expanded is left out, and is an error only where it is used. | `entities_may_be_declared_…` |
| none | `@Type` was [already named](input-jsonld-false-keyword-is-dropped.md), but `@Language` or `@Vocab` in a context was not. | Contexts are searched too. | `a_misspelt_keyword_in_a_context_is_named` |
