# Symmetric and transitive predicates

## The problem
OWL2Bench has one property that is both. Its symmetric rule makes every pair a starting point for the linear transitive one, so each pair was derived once for
each member of its component: 2 billion derivations for 5 million facts, 45 s and 8 GB.

## Options
| option | |
|---|---|
| store only the components, as Soufflé's `eqrel` and our `sameAs` do | 0.3 s there. But every reader, rule and proof would have to expand them, and a user's rule on that predicate needs the pairs anyway. Not built. |
| rewrite to rules that pass the least label along | Needs no new step, but every label on the way to the least derives pairs. Not built. |
| keep only a spanning forest as starting points | Two derivations a pair, but finding the forest is finding the components. Not built. |
| **find the components, and derive each one's pairs at once** | Chosen (8033a7e). OWL2Bench takes 0.7 s in 160 MiB. |

The first design did this in the join. That fails on a night: to derive only the new pairs one must know the old components, and in the join "old" includes the links
of the round before, whose pairs are only now arriving. So it runs beside equality, at the end of a round. Then **the predicate is closed between rounds**, a term's old
objects are its whole old component, and the first of them can name it. The header lists the predicates for which that holds; for any other the ordinary rules run.

It shares its search for components with equality. The largest old component keeps its pairs, so one more member costs 2n derivations and not n². Literals as objects do not
connect, but every member gets them.

## What is left
It takes some eight exchanges in each round in which such a predicate has a delta, for all those predicates together. A predicate that becomes symmetric only through other rules, such as
an inverse of itself, is not recognised.
