# OBO was read in part

**How it showed.** Without any error:
- `input-obo-conditional-axiom-made-general`: `disjoint_from` and `equivalent_to` lost their condition, and so said too much;
- `input-obo-repeated-stanza`: stanzas with one id were read apart, and a second `owl-axioms` was dropped;
- `input-obo-bad-line-half-read`: what followed the expected values of a line was dropped.

**Cause.** The reader took what it expected, and never looked at the rest.

**Fix.** All lines about a class share the code for conditions. Half a condition, or one on an axiom that cannot have one, is refused. Stanzas of the same kind and id are
read as one, and an operand that they repeat counts once. Only a comment may follow a line's values and qualifiers, and a stanza with two ids is refused. The qualifiers of `subsetdef` and `synonymtypedef` are kept.
Of 329 OBO files from the OWL API, ROBOT, OAK and RO, none is newly refused. One changes by its repeated stanzas, and two by those qualifiers.
Of 170 from Uberon's history and pronto, three are newly refused: two for a quote within a quoted text, where 0.2 cut the text off, and one for a missing heading.

**Tests.** The four in `owl/tests/syntaxes/obo.rs`.

**Cost.** One more pass over the text, and 24 bytes for each stanza meanwhile.
