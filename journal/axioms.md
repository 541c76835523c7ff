# Proofs in axioms, and the roots of unsatisfiable classes

## Axioms
A curator asked why one cell type is below another, and got 35 triples: cells of lists, and an axiom about an unrelated class, which had served to show that some term is a class. ROBOT gives five axioms.

I expected that grouping the triples into axioms would be nearly enough. It is not. For 60 random pairs of the Cell Ontology's sources that `owl-rl` does not find:

| | median | in all |
|---|---|---|
| triples that the proof rests on | 32 | |
| axioms that they belong to | 7 | 446 |
| after dropping each that the others make needless | 6 | 364 |

In 48 of the 60 something could be dropped. So each axiom is left out in turn, and the reference reasoner says whether the fact still follows. That is the usual black-box method, and it is cheap here
because the proof has already cut the ontology down to a few axioms. The prover's own forward reasoner would not do: it derives only facts that the search has met, and without an axiom the way may be another.

Declarations and the insides of expressions are always given, as they say nothing alone. The ends of a `rdfs:subClassOf` are declared as classes too. Otherwise an axiom would stay that only shows a term to be one.

The set is minimal and not the smallest: it is a part of whichever proof was found first.

## Roots
One disjointness added to the Cell Ontology makes 172 classes unsatisfiable, and has one root. "Depends on no other" is a negation, so rules cannot find it. Three rules record what depends on what, only for
unsatisfiable classes, and the report takes the strongly connected components that lead nowhere else. Reading the visible triples instead would need no rules. But beside `owl-rl` there are no edges, and
alone an edge cannot be told from an annotation.
