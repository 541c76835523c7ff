# SPARQL: our own evaluator, on rows in which a clique is one value

## The problem

Answers must be those of the expanded closure, where one clique of 50,000 is 2.5 billion `sameAs` triples, and the
data is on other machines. `spareval` asks its dataset for one pattern and one binding at a time.

## Options

Only the last was built.

- `spareval` over a remote dataset: a round trip for each row, or whole predicates.
- Basic graph patterns as `SERVICE` calls: they see no outer bindings, so VALUES, OPTIONAL and paths still fetch
  everything, and its joins and sorts have no memory budget.
- **An evaluator of our own** (3d7086c), with `spargebra`, `spareval` and `sparesults` for syntax, expressions and
  formats. Equal terms have the same triples, so patterns match on representatives, and a row stands for the
  product of its cliques. The compiler spells a variable out only before a step that could tell members apart.
  Counting the pairs of a clique of 50,000 takes 5 round trips.

There is no recognition of stars. An owner goes on to the next pattern while that look-up is its own, and otherwise
returns the binding with the number of patterns it has passed. Pages are bounded in work and owners keep nothing,
which gives fail-over in mid-query and cancellation on every node without any code for them.

Round trips with nothing cached, on 250,000 triples in 8 partitions (`crates/query/tests/suite/cost.rs`): a star 4, a
selective four-pattern join 7, an OPTIONAL over 100 rows 7, a join of 50,000 rows 15.

## Filters

A literal's text is in the literal's partition, so a filter cannot run beside the triples. A filter on one variable
goes to the owners of the terms instead (d554bc1), when each gets more than 8; that threshold is a guess. Bytes of
replies, without and with: a regular expression over 50,500 names 1,863 and 1,160 kB; a count of 50,000 numbers
in a range 3,872 and 1,199 kB. The first version never took effect: filters were wrapped in `!!`, which does not parse
back, and the check of that round trip quietly fell back. Equal byte counts gave it away.
(Since then, [tasks](stages.md) have replaced this.)

## The libraries

- No release of `oxttl` goes with `spareval` 0.2.10, so we use 0.2.9 and order terms ourselves.
- `spareval` gives `STR` and `DATATYPE` a literal's value, so `"01"^^xsd:integer` would become `"1"`. We compute
  both, and `STRDT`, ourselves.
- We expected the parser only to overflow its stack. It is also exponential: `!(`, `REGEX(`, `SUBSTR(`, `REPLACE(` and
  `GROUP_CONCAT(` are read twice, so nested `REGEX` took 0.05, 0.7 and 11 ms at depths 4, 8 and 12. Parsing cannot be
  interrupted, so a cap on depth alone was not enough, and `validate.rs` counts the readings.
- 5,000 random graphs with up to 46 queries each agreed with `spareval` over the reference's closure (971eabb), once two
  cases were kept out in which `spareval` departs from SPARQL: the empty path from a constant that is not in the
  graph, and `COUNT(DISTINCT *)` over a sequence path.
