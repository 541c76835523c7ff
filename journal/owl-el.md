# `owl-el` as a rule file

## The problem
OBO users expect ELK's subclass pairs and relation-graph's edges. Both have a calculus written in code. Ours had to be a file for the
ordinary engine, so that nights, `explain` and `verify` come for nothing. Rules cannot invent a term or negate, and in RDF every occurrence
of an expression is another blank node, where ELK shares equal ones.

## Choices
- **ELK's calculus, in helper relations.** Only contexts are classified, and only expressions on the left of an axiom are built from their
  parts. Told expressions are taken apart once, in the index, and not once for each context. On the Gene Ontology the engine derives
  about 8 million facts for 1.01 million pairs and edges.
- **A waste that stays.** A rule cannot tell an asserted `rdfs:subClassOf` from one that it showed, so it reads its own output as axioms.
  That is most of the 3.7 million derivations of `el-told`.
- **Edges are never read back.** Links are a helper relation, so an asserted `C p D`, or a fact about individuals, is not taken for an axiom.
- **Ranges without new terms.** The successor of `p some D` with a range `R` is in `D and R`, which has no node. The restriction's own blank
  node stands in for it. Doing that for every restriction would be simpler, but the Gene Ontology would gain 23,811 contexts that repeat named
  ones. So a named filler is always its own context, and the blank node is one as well only where there is a range.
- **Three more tests in rules**: `tessera:IRI`, `tessera:BlankNode` and `tessera:notSameTerm`. Without them the output would have
  `C subClassOf C` and every blank expression above a class. They would tell equal terms apart, so they are refused together with equality.
- **No declarations needed.** Asking for `owl:ObjectProperty` would keep data restrictions from giving edges, but a small ontology written
  by hand would silently give none at all. GO, RO, PATO and OBIB have no such edge.

## What the comparison found
The Gene Ontology came out exactly at the first try, which says little: it has no domains or ranges. RO did not. It lacked 145 of 187 edges,
all from `owl:hasSelf`, which I had taken for a curiosity and which RO uses to turn classes into properties. With it, all agree.

The subclass pairs equal ELK's on both releases of RO, PATO and OBIB. For OBIB's edges (2023-04-05) I also asked ELK, by naming `p some D` for
every property and class, and then removed kinds of axiom until the answers met:

| axioms removed | `owl-el` | ELK | relation-graph |
|---|---|---|---|
| none | 10,499 | 10,237, all among ours | 10,146, of which 78 are not among ours |
| the 62 with `only`, a cardinality or an inverse | 10,237 | the same | |
| the 48 with a union | 10,222 | | 9,909, all among ours |
| both kinds, and ranges | 9,909 | | the same |

HermiT finds each of our 431 further edges entailed, and each of relation-graph's 78.

Two more ontologies each showed a fault in d1f38b8:
- **SIO: wrong facts.** It puts `owl:Thing` below a class and has data restrictions, so it got `xsd:string rdfs:subClassOf sio:entity`. Every context
  had started below `owl:Thing`. Now that takes a sign of being a class, and the 10,458 pairs equal ELK's.
  A review found the same fault by another way: a datatype that is defined by `owl:equivalentClass` is shown as a subclass, and being one was such a
  sign. Now only a superclass that is an expression counts, so an undeclared class with only named ones misses the axioms about `owl:Thing`.
- **Wine: 136 of ELK's 531 pairs missing**, for want of `owl:hasValue`. With it 23 are, which need facts such as `Alsace locatedIn France`. Those are
  not read: if a class and an individual share a name, an edge could not be told from such a fact.

Without their axioms beyond OWL 2 EL, on data, and between individuals, both now give exactly ELK's pairs and edges.

In the repository, 2,000 random ontologies are held against a canonical model that is built without any index, and each rule of the file is
needed by at least one case.

The earlier OBIB (2021-11-12) differs for the same reasons. HermiT finds each of our 488 further edges entailed, and each of relation-graph's 78.

| axioms removed | `owl-el` | ELK | relation-graph |
|---|---|---|---|
| none | 10,638 | 10,316, all among ours | 10,228, of which 78 are not among ours |
| the 62 with `only`, a cardinality or an inverse | 10,316 | the same | |
| the 48 with a union | 10,361 | | 9,991, all among ours |
| both kinds, and ranges | 9,991 | | the same |

## Individuals, a day later
A review found entailments missing without a word: those through facts between individuals, `owl:bottomObjectProperty`, a chain of one, and the
axioms about `owl:Thing` for an undeclared class. "Edges are never read back" and "no declarations needed", above, no longer hold in full.

- **Individuals have a calculus of their own.** Making each a context like any other takes five rules, but an IRI may name a class too, and
  then `Eagle a Species` would give `Eagle subClassOf Species`. Rules cannot invent a term to tell the two apart. So there are three kinds of link:
  between contexts, between individuals, and from a context to an individual. A rule set has room for three ternary relations, so the two that only indexed
  the axioms became binary.
- **One ambiguity cannot be mended in rules.** A fact is a triple between two individuals. If both are classes too, a derived edge is the same triple,
  and rules cannot ask whether it was asserted. Reading a fact as soon as one end is an individual would let one shared name spread to all classes.
  Asking for both ends keeps it to ontologies that use the names twice throughout, and those are told.
- **A datatype is no longer shown as a subclass.** That is what lets `rdfs:subClassOf` be a sign of a class again. The price is that a lone, undeclared
  `A equivalentClass B` gives nothing, since it might define a datatype. It is listed as ignored.
- **The rules list what they leave out.** The list of ignored constructs went by the vocabulary in the rules' bodies, so a union on the right counted as
  read. Now rules with the labels `ignored` and `not-ignored` fill two helper relations, and the report subtracts one count from the other.

Wine now has all of ELK's 531 pairs and 618 edges. It has 69 and 196 more, from axioms that ELK drops whole, and HermiT confirms each.
UniProt's sample is inconsistent, as ELK also says. The answers for GO, RO, PATO and OBIB did not change. The random ontologies now have individuals,
one of which shares its name with a class.

**That made the Gene Ontology half as slow again**, though it has no individuals: 6.2 to 7.0 CPU seconds on four workers, against 4.3 to 4.6. Work by rule showed two causes.
A declared class became a context a round later than before, so `el-intersection` met other deltas, and did 7.4 million units of work for 4.2. And a rule that reads
`rdfs:subClassOf`, with a head for each end, fired twice for each pair shown. Now (d09834c) a declaration makes a context at once, and the join of `el-intersection` gets only
those superclasses that are part of an intersection (3.1 million). All rules together do 12.6 million units where they did 16.0 before individuals, and derive 9.2 million
facts for 8.2. That took 3.1 CPU seconds against 3.2 on one worker, and 4.5, 4.8 and 5.1 against 4.3, 4.5 and 3.7 on four, on a very busy machine.

Thirteen more pairs of runs on four workers put the cost that remains at 10 to 25%. A profile points at the tables that every worker builds for itself: with `:propagates` gone,
`el-existential` has all 23,811 `owl:onProperty` triples as its table. Keeping only the negative restrictions in it gave 4.3 CPU seconds for 4.5, against 3.7 before
individuals. That is within the noise, so it was not kept.

## Time on the Gene Ontology
From N-Triples to a written answer, at a2796fd. Three runs each, in turn, held to the same four cores. The machine's load was 100 to 150 on 32
cores, so the CPU times say more than the seconds. The peers' times include starting Java, and 6 to 22 s of loading.

| | gives | seconds | CPU seconds | memory |
|---|---|---|---|---|
| `tessera reason` | pairs and edges | 2.3 to 3.1 | 3.4 to 4.3 | 0.3 GB |
| ELK 0.6.0 | pairs | 15 to 31 | 32 to 36 | 1.2 to 1.7 GB |
| relation-graph 2.3.2 | edges | 56 to 112 | 93 to 118 | 3.0 to 4.9 GB |

With four workers free to use any core it took 1.4 and 1.6 s, and with one 2.7 s. The engine before 8033a7e, in a development build, took 9 s and 3.7 GB.

## An edge is no fact
"One ambiguity cannot be mended in rules", above, was true, and it gave false triples: with `A` and `B` both classes and individuals, the edge `A p B` came back as a fact.
No rule file can mend that. Rules give the same closure whether or not one of their conclusions is also asserted, and here the two must differ.

| option | |
|---|---|
| Read no facts between individuals | Sound, but Wine loses 23 of ELK's pairs again. |
| Show edges that rules do not see | Every reader, count and diff would have to merge two relations, or every join test a flag. |
| Let an atom ask for the flag `ASSERTED` | Broadcast tables do not keep flags, and a triple that loses the flag but stays would have to count as deleted. |
| **Load each triple into a helper relation as well** | One function in the loader, which deletions share. Joins, deletion and proofs see ordinary asserted entries. |

So there is `tessera:asserted`, filled only for rules that read it. It has its own range of predicate ids, since `owl-el` uses all three that hold an argument.
The test of random ontologies had been excusing this very case. It no longer does, and now two of its three individuals are named like classes.

## Expressions that are written alike
ELK shares equal expressions, and so finds `D` below `A` from `A = p some (B or C)` and `D < p some (B or C)`. In RDF those are two blank nodes. Intersections and
restrictions need no comparing, since the calculus takes one apart and builds the other. Unions and complements do, with all that is inside them. Comparing only those keeps the
cost at nothing for the Gene Ontology, which has none. Putting one union below any other that has its members would be as easy, and sound, but the pairs would no longer be ELK's.

On OBI's sources (July 2026) that gives the 13 pairs of ELK's that were missing.

## Beside `owl-rl`
Curators want the classes of `owl-el` and the merging of `owl-rl` in one cluster. Two things stood in the way.

**Edges.** `owl-rl` would read them as facts. `tessera:asserted` does not help, since `owl-rl` must read its own output. So beside another set the rules for edges are dropped.

**Tests on terms.** The calculus asks whether a term is an IRI, a blank node, or different from another. Under equality it would ask that of whichever member represents a clique just then.

| option | |
|---|---|
| Two layers: classify the input as written, then run `owl-rl` | The cleanest definition. But the engine would need helper facts that merges leave alone, and heads that look up representatives. |
| A second calculus with no tests | Without them a restriction cannot stand in for its successor, so ranges are lost, and with them some of ELK's pairs. |
| Let a test hold if it holds of some member | Rules would have to read the records of aliases, in joins, deletions and proofs. |
| **Let every test hold of a term that has an equal** | A rewriting of the rules, in 15 lines: each test may give way to an `owl:sameAs` atom. No order of merges can show. |

The price is that a restriction with an equal is both a class and a stand-in, which is unsound. OWL 2 DL has no such thing, and rules cannot hold it back, so it is reported as a contradiction.
The pairs are really false: `A < p some B`, with a range on `p` and a name for the restriction, gives `A < B`. A review found false pairs that went unreported, where the restriction
plays an individual's successor: `p some B = p some C` gave that one both classes. Those are now reported too. The cure is a term of its own for each successor, or a second copy of every
relation on contexts, four for links. Neither was built.
Random histories that equate any terms of an ontology, blank ones too, agree with the reference reasoner.

| subclass pairs | ELK | `owl-rl` lacks | both together lack |
|---|---|---|---|
| Cell Ontology, sources | 30,612 | 4,393 | 0 |
| OBI, sources | 21,245 | 5,231 | 0 |

With 100,000 samples and their donors added to the Cell Ontology, a development build took 38 CPU seconds for both and 10 for `owl-rl` alone, on a crowded machine. `owl-el` classifies each individual again.
Only those near a `hasValue` can change a class, but leaving out the others would lose the simple definition, and was not tried.

## A term of its own for each successor
"Rules cannot invent a term", above, stopped being true when helper relations got [tuples](helper-relations.md): a tuple is a hidden blank node for a subject and its arguments.
So this file, and no other, may name one: in a head `?some (:context ?p ?d) ?e`, an unbound `?e` is a Skolem term (5fbbad0). That took 15 lines in `rules` and 3 in the reference,
and none in the engine, deletion or proofs. A user's file is still refused, since nothing checks that such rules come to an end.

The successor of `p some D` is now that term, and not the restriction's own node. An `owl:sameAs` can reach the restriction and never the successor, so the false pairs are gone, and
with them the contradiction `el-equal-restriction`. The key has the filler and the property in it, since two equal restrictions are one node with two fillers. A restriction with an IRI, whose
filler and range were ignored, is now read like any other. Failing the run would also have kept false pairs from being published, but one stray link would then stop every night.

Giving each restriction of 200 random ontologies an alias changes no pair. Before, it did.
The closures of GO, RO, PATO, OBIB and six other ontologies are what they were, and take up to two rounds more.

## The totals, against ELK 0.6.0 and relation-graph 2.3.2

| ontology | subclass pairs | ELK's | edges | relation-graph's |
|---|---|---|---|---|
| Gene Ontology, 2013-07-13 | 479,236 | the same | 534,277 | the same |
| RO, 2025-06-24; 2025-12-17 | 161; 158 | the same | 181; 187 | the same |
| PATO base, 2025-02-01; 2025-05-14 | 12,382; 12,433 | the same | 2,256; 2,287 | the same |
| OBIB, 2021-11-12; 2023-04-05 | 10,238; 9,648 | the same | 10,638; 10,499 | 10,228; 10,146 |

On the sources of the Cell Ontology it has ELK's 30,612 pairs, and on those of OBI all of ELK's 21,245 and 29 more. The same holds together with `owl-rl`, which by itself lacks 14% and 25% of those pairs.

On the Gene Ontology it takes under a sixth of the time of ELK, and about a twentieth of that of relation-graph, on the same four cores.

On OBIB, `owl-el` has 488 and 431 edges that relation-graph lacks, and lacks 78 in each release. HermiT confirms that all of them are entailed.
relation-graph does not use ranges, and drops a whole axiom if it cannot read one part. The 78 need reasoning by cases over a union on
the right of an axiom, which is not in OWL 2 EL, and which ELK does not do either. Without those axioms and the ranges, the two give the same
edges.
