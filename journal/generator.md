# The generator: 40 rounds and their duplicates inside a small closure

## The problem

Rounds 25 to 40 must hold 5% of the derived facts, with 20 duplicates each, while the closure stays within 2 to 3
times the input and 40% of the input is `rdf:type`. For an input of N that is about 1.5 N derivations in those rounds
alone. With one edge for each, the edges would outnumber the input.

## Options for the rounds

Only the last was built; the others were reasoned about.

- A long chain of a transitive property or of subclasses: doubling closes it in 6 rounds, and its closure is quadratic.
- `Marker subClassOf [allValuesFrom Marker]`, as an ontologist would write it: two rounds a layer for plain evaluation
  and one for an engine that runs local rules to a fixpoint, so "rounds 25 to 40" would name different facts for each.
- **Markers that are their own restriction**, flowing through a layered graph: one round a layer for both. Sixteen
  markers share each edge, and only layers from 24 on are wide, so the edges take 13% of the input. Half flow by
  `allValuesFrom` and half by `someValuesFrom`, so that neither joining by subject nor by object is favoured.

## A wrong guess

The first version (dc15cd1) assumed that with many workers, edges whose ends share a worker are too rare to matter.
They are not: one step that is a round early tells nearly half of the next layer. A simulation of 200 workers that
follow their own edges at once gave these rounds:

| | 500,000 triples | its night | 20 million | its night |
|---|---|---|---|---|
| dense layers only (dc15cd1) | 39 | 41 | 35 | 39 |
| with a plain chain through each cascade (36c5341) | 42 | 42 | 42 | 42 |

The other steps went from 21 predecessors to 22 to keep the duplicates above 20. The chain protects the number of
rounds only: such an engine still gets most of the flood earlier, and with very few workers most edges are local.

The first mix also gave a closure of only 2.01 times the input at 1 million triples, where the giant cliques take 3%
of the input and collapse. Four more subproperties (aa4a7b1) made it 2.14.

## Other choices

- Every record of a kind has the same number of triples, and draws from its own stream of random numbers. Sizes are
  then exact, parts are ranges, and `--expect` is arithmetic. Degrees vary through links by Zipf's law instead.
- The random numbers are a few lines of integer arithmetic. A library's streams, or `powf`, could differ between
  releases or machines, and two machines must agree on one graph.
- A night's cascades start from the base's sources and take no other old edge, which would bring finished markers and
  end the night early.
- Names in cascades and cliques are scrambled, and the chains are written out of order.

## Figures at aa4a7b1

| input | canonical closure | rounds 25 to 40, of the derived facts | computed by |
|---|---|---|---|
| 400,000 | 2.28 times | 6.6% | the reference |
| 20 million | 45,920,581 | 6.5% | the reference and the engine |
| 100 million | 235,737,017 | 6.2% | the engine |

The last two shares divide the late facts known by construction. The oracle agreed with the reference, in both forms,
on 50,000 triples with two hard nights, just before aa4a7b1. One core wrote a hundredth of 3 billion triples to
`/dev/null` in 2.0 to 2.2 s, 14 million triples a second or more, on a busy 32-core machine.

## Real nights

An ordinary night is about new things. Only some of its objects are old, and those follow Zipf's law, so it touches little of the store.
`--real-nights` halves it, and fills the other half with *remarks*: eight triples, of which six have an old subject that is drawn evenly.

- The base stays byte for byte the same, so one stored base serves both kinds of night and every release.
- Remarks use the base's vocabulary, or predicates without axioms. New axioms in night 1 would have made that night a hard one.
- A night deletes one of 800 lots, and `--delete random` takes four of the same lots, which are exactly its former one of 200.
- Lines are shuffled in slices of 260,000 that each have all kinds of record. Shuffling a whole part would take its size in memory.
- `query-load` passes over the records from which the first 60 real nights delete. Its answers would otherwise be wrong for 4% of triples after 30.

One core writes a night of 750,000 triples in 0.8 s, and its patch in 0.65 s, since that draws a lot for each of the base's 60 million.
So each of 48 machines would need about 6 s for its share of a night of 12 billion. To time nights, write their files beforehand.

## What is kinder than real data

There are about 50 predicates. Most triples arrive grouped by subject, and none is repeated. All cascades of a night
have the same shape, and all steps of a cascade end up with the same 16 markers, which an engine that works on sets of
classes can exploit.
