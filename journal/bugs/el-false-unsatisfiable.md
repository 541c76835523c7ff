# `owl-el` reported a contradiction for a tautology

**Shown by** `rules-el-false-unsatisfiable`: `owl:Nothing owl:sameAs owl:Nothing`, or the same of a blank expression below it, gave `el-unsatisfiable`.

**Cause.** Under equality, `?c owl:sameAs ?c` stood in for every test on terms. So a blank node was an IRI, and `owl:Nothing` differed from itself.

**Fix.** The two tests that decide what is a named class are now exact. A clique with an IRI was already represented by one in the engine, and now is in the reference
and in proofs too, so `tessera:IRI` needs no stand-in. An IRI differs from itself only if its clique has a second IRI. A helper relation says so (`RuleSet::equal_iris`). Its rule cannot fire on
representatives, so the merge adds its facts, and dissolving the clique retires them. The other tests keep their stand-in, since all that they let through is true.

**Tests.** `only_a_class_with_a_name_of_its_own_is_reported_as_unsatisfiable`, and `a_class_has_a_name_only_by_the_links_that_give_it_one` for the proofs. Random histories equate any terms of an ontology.

**Cost.** One helper fact for each clique of two IRIs or more, with `owl-el` only. There are fewer forms of rules than before.
