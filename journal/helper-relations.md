# Helper relations of any arity

## The problem
A helper relation had two places, or three with the third packed into the predicate's bits. Three such relations fitted, `owl-rl` and `owl-el`
each took them all, and a run panicked once a partition had 2²⁵ terms.

## Options
| option | |
|---|---|
| runs of wider entries | The plain answer. But an entry is exactly 128 bits, and sorting, blocks, births, equality, deletion, proofs and queries all rely on that. Each column would also need its own order. Not built. |
| a hash of the columns as their id | An entry has room for about 70 bits of it. With a billion facts, one run in a few thousand would be wrong. Not built. |
| a new predicate for each list of arguments | Every worker counts every predicate, so it suits thousands of lists, and a program analysis has millions. Not built. |
| **a term for each subject with its arguments** | Chosen (8d39db3). The *tuple* has a binary helper fact for each column, and one for each object. |

The work is done by a rewriting of the rules (`rules/lowering`) and by one operator, which ships a row to the tuple's owner to be numbered
like any term. That operator is also what a rule that computes a term will need.

**The columns are asserted.** They hold by definition, and as asserted triples they are renamed by equality, are never suspected by a deletion,
and end a proof, all with no new code. Deletion and proofs find a tuple by its columns, and only the forward join makes one.

## The packed form stays
We hoped that tuples could replace it. CPU seconds of one worker on a busy machine:

| `owl-el` on | packed | as tuples |
|---|---|---|
| OBIB | 0.39 | 1.9 |
| GO of 2013 | 3.0 | over 20 |

A look-up by subject and argument becomes a join of two columns. So the first three relations that can be packed are. The argument now gives up two bits of its
partition, not of its place there, so no id is too large. A closure of over 1,024 partitions packs nothing.

## Traps
- After a merge, two tuples can have the same columns, and new facts go to only one of them. That is harmless, since no rule can name a tuple. But the
  audit would take it for a missing fact, so under equality it does not apply these rules again. Nor can it notice a tuple that was never made.
- A clique that splits takes its columns with it, and the tuple is made again when a premise comes back. A constant in the head has no premise, so it is
  given one. This was seen on paper.

The naive evaluator has facts of any length. The reference reasoner is held against it, and the engine against that, through histories with deletions.
