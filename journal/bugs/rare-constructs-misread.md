# Four rare constructs were misread

**How it showed.** `input-rare-constructs-misread`: in JSON-LD an integer beyond 64 bits was rounded, and a `@set` under a `@list` container gave no list. In Manchester syntax
`some Self` named a class, and in OWL/XML an inner `xml:base` was ignored.

**Cause.** The first two are the ways of serde_json and oxjsonld. The others were not foreseen.

**Fix.** A number that would lose digits on its way to an integer is refused with its line, and such a `@set` with its key. The other two are read.
A comparison with PyLD showed two more under a `@list` container, which are refused too: the arrays in an explicit `@list` were flattened, and a null `@value` gave an empty list.

**Tests.** Rows of `json_ld_that_the_parser_would_misread_is_refused`, `some_self_is_self` and `an_inner_base_of_owl_xml_holds_within_its_element`, in `owl/tests/syntaxes/`.

**Cost.** JSON-LD is scanned once more.
