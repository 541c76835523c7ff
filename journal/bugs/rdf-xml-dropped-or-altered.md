# RDF/XML lost statements, and its literals depended on line ends

**Shown by** `input-rdfxml-drops-statements` and `input-rdfxml-crlf-alters-literals`.

**Cause.** oxrdfxml gives nothing for an unknown `rdf:parseType`, ignores attributes that it does not expect in a place, and does not normalise
line ends or attributes. Reading its source showed more of the kind: `rdf:about` on a property, `rdf:resource` on a node, attributes beside `rdf:parseType`,
`rdf:datatype` with a node, and white space before a comment or CDATA.

**Fix.** The scanner writes each event anew: line ends as LF, white space in tags as spaces, CDATA as text, and no comments. OWL/XML gets the same.
`rdf/document/xml_grammar` follows nodes and properties, and refuses with the line what the parser would drop. Two of those things are valid, and docs/input.md lists them.

**Tests.** `owl/tests/syntaxes/xml.rs`.

**Cost.** Each tag's attributes are read twice. Literals that 0.2 saved with CR LF stay so until their file is sent again.
