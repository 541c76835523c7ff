# Rules that never fired, and said nothing

## A misspelt built-in
`tessera:notSameTrem` was an ordinary predicate, and so was `log:notEqualTo` under `https://`. In an `.srl` file every built-in of Notation3 was one, even if spelt rightly.
`crates/rules/src/reserved.rs` now refuses a predicate or class in a namespace of built-ins, whatever its scheme and case, and one whose local name is a built-in's and whose IRI is within two letters of it.
Other positions stay free, because the built-in sets name their own constants in `urn:tessera:`. The old test on namespaces also refused `swap/pim/contact#`, which is a vocabulary for data.
A helper relation that nothing concludes is [refused too](neighbours-of-the-losses.md).

## Edges beside another set
The tutorial's rule reads `part of` between classes. Adding `equality` or `owl-rl` takes those edges away, and the answer became empty.

| option | why not |
|---|---|
| Keep the edges under `equality` | `owl-el` tells edges from facts by `tessera:asserted`, which the engine does not rewrite when terms merge. Without it, a class that is also an individual gives false subclass pairs. It would not help `owl-rl` either. |
| Let only the user's rules see the edges | A rule that was written for individuals would begin to conclude things of classes, which `owl-rl` then misreads. A right closure would silently become wrong. |
| Refuse all rules of one's own in that company | It breaks every such program, though most read no edges. |
| Only list the edges as ignored | The query still has no rows, and a report is easy to miss. |

Chosen: refuse a rule with a pattern whose two ends are classes, as inferred from `rdfs:subClassOf` and `rdf:type` through variables and the rules' own predicates (`crates/rules/src/edges.rs`).
An annotation between classes looks the same, so a fact that declares the predicate lifts the refusal. A rule that gives no sign of classes cannot be told from one about individuals. For such rules, and for queries, the missing edges are also listed as ignored.
None of the four options was built.

## Labels of blank nodes
Seven tests of the W3C's suite of December 2026 failed, since a label could be used on both sides of a `FILTER`, `SET`, `NOT` or `GROUP`. The tests now run that suite. It also showed that `GROUP BY ?x { }` without its brackets was reported as an unbound variable.
