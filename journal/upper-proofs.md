# Proofs and `verify` for rules that negate, count and compute

## The problem
The prover [guesses which asserted triples matter, and then reasons forward from those alone](proofs.md). That cannot work here: a `NOT` holds in any
small enough subset, and a count of one is wrong. And a fact that outlives what negates it, such as a sample that stays usable, is too rare for a sample to find.

## The design (1058c37)
What a `NOT` or a `GROUP` reads is complete in a finished closure, so one solver answers all three questions by look-ups. It shares no code with the engine
but for expressions.

- **Missing:** each partition solves each body for its own values of one variable, a group's key if possible, so that a group is counted once.
- **Extra:** every fact of the layer is traced one step back. Without recursion that is exact. Facts that only support each other are left to the sample.
- **Why:** the same step back, repeated. A way counts once its premises have one, so no proof rests on itself. Premises of the lower layer go to the old prover.

Translating rules to SPARQL for the query engine was considered and not built. It has no view of the base graph for `GROUND`, and cannot replace a computed IRI by its canonical member.

The old checks must not see the upper layer, or they would want `rdfs9` applied to its facts. Filtering at the reader would have broken the limits of look-ups, so the owner
does it: `Request::Lower` (e4ffb71).

## What a head does not tell
`?page a :Page` gives no hint of the `?s` from which `?page` was computed, so each such fact would read the whole body. Facts with the same hints therefore share one
solving, a page at a time, and a page that takes over 256 tries a fact and 4 million more is left to the sample. Explaining one such fact may read the whole body.
A blank node says nothing either, but the other triples of its head do, and are looked up first.

If the data equates two constants, an atom can match a fact of a stratum that it must not read. The checker does not trust the engine's record of that: it derives
each such match from the lower strata. It does so whenever any two constants are equal, which is slower than need be.

## What it costs
CPU seconds of one node for `tessera verify`, on `generate --triples 3M` under `owl-horst`, at 4c34a1e, in one run each on a busy machine:

| upper layer | facts | CPU seconds |
|---|--:|--:|
| none | 6,739,540 | 13.0 |
| consent with two `NOT`s, and three counts, one of them over every `rdf:type` | 6,849,699 | 16.3 |
| those, and a computed IRI and a blank node for each of 100,000 specimens | 7,152,515 | 22.8 |

None of the sample was undecided. Nothing larger was tried.

## What the tests showed
The audit passes right closures of 4,000 random programs, and of 2,000 whose words were garbled. For 4,000 others the engine was given one rule or condition more or fewer, and the audit
failed exactly where the closures differed. The reference replays each step of a proof from its premises alone.

The fault scenario `upper-crashes` first had four chains, and never reached a fifth checkpoint: small steps of the upper layer share one (18fa911). It now has 4,000, and demands that each
crash leaves rounds to do (f03ca5a).
