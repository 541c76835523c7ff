# `owl-el` passed over a class that an OBO file only mentions

**Found by** the review of 0.4, with `rules-el-obo-mentioned-class-is-skipped`: the target of a relation without a stanza lacked what holds for all classes.

**Cause.** The reader declared only what has a stanza. The rules take a filler for a class if its property is an object property, and nothing said so of this one.

**Fix.** The reader declares the target of such a relation, also in `intersection_of` and `gci_filler`. It does not declare the relation, which another file may make an annotation.
A fix in the rules would have reached stored files too. But "is no datatype" is a negation, which they cannot say, so a file that 0.4 has read gains the class with its next release.

**Test.** `obo::the_target_of_a_relation_without_a_stanza_is_a_class`.

**Cost.** As with every mended reader, such a file now gives other triples. So an independent test got 409 for the `PUT` of one that 0.4 had saved under the same id. `ingest` passes it over as before.
