# A reference reasoner that is plain and still manages 100 million triples

Timings are from a 32-core machine whose load was 60 to 100.

## The problem
The reference defines "exact", so it must be checkable by eye and know no rule by shape. Yet it must close 100 million generated
triples, with cliques of 50,000 that share one inverse-functional key: 2.5 billion pairs each, taken literally.

## Options
- **One fact at a time, over B-trees.** Only reasoned about: each fact would try some 16 rules with a variable predicate, and it
  needs a planner to avoid bad join orders.
- **Rounds over sorted arrays** (84d3cb5), chosen. Two binary searches count a pattern's matches, so "take the atom with the fewest"
  replaces a planner. The delta is just one more atom, so a small schema is matched first by itself.

For shared keys, terms merge the moment a rule equates them, and joins skip facts that a merge has outdated. The first member then
absorbs the others and nobody else gets a turn. That is one `if`, and holds for any rule.

## Result
`tessera generate --triples 100M --seed 7 | tessera reference - --canonical --count --fingerprint`, at 23447c1:

| | lines | fingerprint | time | peak memory |
|---|---|---|---|---|
| reference | 232,234,856 | `173f26c3bbc143ad9be2f507d997d438` | 21 min 51 s, of which 16.4 min on a core | 16.3 GB |
| engine, 12 workers, at 94fcaef | the same | the same | 87 s | 8.4 GB |

In a profile of round 5, 90% of the time went to adding conclusions, which are mostly duplicates, to the set of known facts.
It was left so, being within the aim of 25 minutes.

## What the random cases found
Uniformly random triples seldom fire a rule, so cases are planted backwards from conclusions (6cb2e72). Of the first version's 1,000, 587
took four rounds or more and 237 merged terms by a rule. 160 collapsed into mostly one clique, so terms out of place were made rarer.

The engine agreed with the reference on all of the first 3,000. But they took about a second each on the busy machine against 9 ms
in a quiet moment. The first guess was slow wake-ups. A profile showed the opposite: a timely worker that is made without a clock
never sleeps. Giving it one (e62364f) took one small case from 7.7 to 1.3 seconds of CPU.
