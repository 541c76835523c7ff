# New terms are numbered by kind and frame

**The problem.** A partition numbered its new terms as they came, so a gene, its label, its date and its protein had neighbouring ids. A predicate's subjects were then spread over the
whole range, and so were its objects. A column stores steps between keys, and values by their distance from the least of 32, so both paid for terms that the predicate never has.
A night also confirms old terms by their text. Nearly all of those are IRIs, which lay among literals in every block.

**The change.** Each portion of new terms is put in the order of kind and frame, by a counting sort, and keeps its order of arrival within a frame. Ids keep their meaning, so nothing stored changes.

That would have spoilt the messages of ids, in which nearly every step was 1. Each id is now a step from the last id with the same frame. The asker remembers a byte for each term, so the frame is not sent.

**What it gave.** 6 million triples, four nodes, one run each, every expected answer right. MB:

| | generated: before | after | xrefs: before | after |
|---|--:|--:|--:|--:|
| one copy of the closure | 93.5 | 85.9 | 185.0 | 170.9 |
| shipped in the run | 64.6 | 59.0 | 118.2 | 109.7 |

Two other runs of "before" had a generated closure of 90.2 and 90.5 MB, so the gain there is between 5 and 8%.

**A wrong guess.** I expected 20 to 30%. A value still has five bits of partition, and literals with the same quotes still mix.
