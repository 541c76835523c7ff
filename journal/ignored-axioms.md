# No axiom is without effect in silence

**The problem.** Under `owl-rl`, a key, an intersection or a superclass on `owl:Thing` derived nothing. Neither did `someValuesFrom xsd:integer`, and `owl-el` missed
clashes of datatypes. None was listed as ignored, since a construct counted as read if any rule named it. The same held for every expression on the wrong side of its axiom.

## `owl:Thing`
| option | |
|---|---|
| The W3C's rule: every declared class is below `owl:Thing` | One more triple for each individual and class, in every closure. Not built. |
| A second form of each rule, without the premise | The keys alone have eight rules with two such premises, and an intersection of any length has more. Not built, except for disjointness, where it is one premise. |
| **Derive the type where an axiom asks for it** | Chosen. A key on `owl:Thing` types the subjects of its first property, and an intersection the members of its first other class. The rules on lists stay as they are. |

A superclass of `owl:Thing` has to be given to every individual, and rules cannot say "not a class". So an individual is known by how it is used, and the members of a class that nothing mentions are listed as left out.
`owl:Thing rdfs:subClassOf owl:Thing` counts as such an axiom, since under equality no rule can say that two terms differ.

**A rule without matches made deletions cost 60% to 100% more.** The first form of the rule for members was `?c :membersIn ?u . ?x a ?c => ?x a ?u`. That has the shape of `rdfs9`, and the engine spares `rdfs9` its own output only while it is
the one rule that passes `rdf:type` along. Every answer was right, and first runs were within 7%. Only the work of a night that deletes showed it: `rdfs9` went from 58,000 to 814,000 units on a million generated triples. The rule now has a third premise, and a test counts the derivations.

## Datatypes
`owl-rl` tests the values of a property against the datatype of `owl:someValuesFrom`. That changes one real closure: UniProt's gains 55 memberships of restrictions on dates. It is not in the set `datatypes`, which `--fail-on-contradiction` adds,
because that option must not change the closure.

`owl-el` got the hierarchy of datatypes, their clashes, and functional data properties. The first version checked every literal of every individual, which cost 17% more on BioPAX and 11% on UniProt, and sends all the values under a range to one worker.
`datatypes` does just that, by choice. So `owl-el` checks individuals only for the properties where that set would miss something: those with a subproperty, a `hasValue` or a composite range.
It still finds two real faults in Reactome's export, where a reaction has `"LEFT_TO_RIGHT"` and BioPAX demands `"LEFT-TO-RIGHT"` of a functional property.

## The list
`owl-el` lists its gaps by rules. For the other sets that fails twice: it would add work to each run of the default set, and under equality a rule cannot tell an asserted `rdfs:subClassOf` from the one that `scm-int` derives for the part of an
intersection. So the report walks from each expression up to its axiom, in the asserted triples. It examines 1,000 of each kind, and counts the rest as "at most".

That walk raised a node's CPU for a one-triple update on OBIB from 59 to 142 ms (unoptimised build, busy machine). The report now asks the owners whether any asserted triple of those predicates differs from the version before, and
otherwise keeps the earlier rows. A profile then gave a fifth of the rest to reading the longer text of the rules, twice for each update, so a process keeps the rules that it read last. That leaves 71 ms against 59. Comparing the predicates' counts would have been cheaper still, but misses an axiom that is turned round.

## Second opinions
- **owlrl 7.6.2**, on 612 axioms: 68 expressions in 9 places. It derived nothing that tessera neither derives nor lists, except in six keys where it equates an individual that has no value of the key. tessera found 32 more contradictions and 3 more memberships, all from literals.
- **HermiT**, from ROBOT 1.9.6, on 1,500 random EL ontologies with data properties, under `owl-el` with `datatypes`. Release 0.5 differed on 164, and listed nothing for 66 of those. Now it agrees on all. ELK differs from HermiT on 290, since it knows no datatypes.
- The repository's own test draws ontologies in which one class is `owl:Thing`, and compares with asserting it of each individual. It found the case of `owl:Thing` twice in a list of disjoint classes.

## What it costs
Units of work, on one node. `owl-horst` has not changed.

| | before | after |
|---|--:|--:|
| `generate --owl-rl`, 1 million triples, `owl-rl`: first run | 5,114,428 | 5,123,814 |
| a night | 66,718 | 66,489 |
| a night that deletes 0.5% | 979,614 | 971,324 |
| OBIB, `owl-rl`: first run | 484,447 | 485,486 |
| 2,000 samples added, and then 200 deleted | 147,636 and 194,191 | the same |
| OBIB, `owl-el`: first run | 950,890 | 941,736 |
| 2,000 samples added, and then 200 deleted | 2,078,607 and 3,577,090 | 2,074,225 and 3,669,114 |
| GO of 2013, `owl-rl` | 10,849,328 | 10,850,062 |
| GO of 2013, `owl-el` | 13,628,438 | 13,641,656 |

With `tessera reason`, ten smaller real graphs lie between -0.4% and +5.4%. Some of that is chance, since more constants give other ids: OBIB under `owl-rl` moved between -1.6% and +5.4% with edits to rules that never match there.
