# XML was misread, or refused although valid

**How it showed.**
- `input-xml-entity-in-comment-wins`: the last declaration of an entity counted, even in a comment.
- `input-rdfxml-defaults-and-literals`: the defaults of an `ATTLIST` were ignored, and XML literals lost their comments. They also got every namespace in scope.
- `input-valid-rdfxml-refused`: `xml:lang=""`, a relative `xml:base` and an empty XML literal were refused.
- By reading: the line ends of an entity stayed in an attribute, where XML makes them spaces. That holds for a `&#13;` in its declaration too, as a comparison with rdflib showed.

**Cause.** oxrdfxml cuts a DOCTYPE at each `<`, and has its own way with the rest.

**Fix.** The scanner reads the DOCTYPE itself, and hands on only the entities that count. Defaults and parameter entities are refused with the line. It resolves `xml:base`,
puts a reserved tag for the empty language, and hands on an XML literal as typed text, in exclusive canonical form.
Of the W3C's 166 tests of RDF/XML, given their base, all pass but one that never names RDF's namespace, which is refused like an error page.

**Tests.** `the_line_ends_of_an_entity_are_spaces_in_an_attribute`, `a_carriage_return_of_an_entity_...`, `only_the_first_real_declaration_of_an_entity_counts`, `an_xml_literal_is_canonical_and_keeps_its_comments` and
`a_language_can_be_taken_back_and_a_base_be_relative` in `owl/tests/syntaxes/xml.rs`.

**Cost.** XML literals are other terms than those that 0.2 made of the same file. OWL/XML that declares an external entity is refused even if it does not use it, as RDF/XML was.
