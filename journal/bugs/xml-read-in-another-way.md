# XML and JSON-LD were read otherwise than their authors meant

Found by the review of 0.4.

**`input-owlxml-from-protege-gets-other-iris`.** The OWL API writes `http://e/lab/Plasma` as `/Plasma` under the base `http://e/lab`, which RFC 3986 resolves to `http://e/Plasma`.
Always appending would misread files that follow the standard, and refusing where the readings differ would refuse Protégé's. So the writer decides. The OWL API signs in a comment after the root element,
and so the first reference in doubt has the rest of the file read into the sandbox's memory. Real files are spared that, since they declare the prefix `xml`. A file with neither sign is read by the standard.
Test: `what_the_owl_api_wrote_is_appended_to_the_base`.

**`input-xml-byte-order-mark-garbles-text`.** The mark was dropped before the encoding was chosen, and a request's `charset` was never read. Both now reach that choice.
RFC 7303 lets any `charset` overrule the declaration, but some HTTP libraries add ISO-8859-1 to whatever they send. UTF-8 checks itself, so it wins whichever side names it, and any other disagreement is refused.
Tests: `a_byte_order_mark_overrules_the_declared_encoding`, `xml_whose_charset_contradicts_its_declaration_is_never_garbled`.

**`input-jsonld-nest-loses-context-of-type`.** The parser drops a type's context under `@nest`. That joins the list of what is refused. Test: `json_ld_that_the_parser_would_misread_is_refused`.

**Bugs that these fixes caused or left,** from an independent test of them. `input-owlxml-bad-iri-is-glued-to-base`: I took whatever failed to parse for a relative reference. Now only one without a scheme is.
`input-xml-charset-still-garbles-text`: ISO-2022-JP does pass for UTF-8, Windows-1252 was taken for the ISO-8859-1 that the file declared, and a space before `;` hid the `charset`. The same two tests have rows for these, but for Windows-1252.
