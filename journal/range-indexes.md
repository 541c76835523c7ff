# A stored index of periods and prefixes

## The problem
A night that adds one triple should cost at most 1% of a rebuild's work. [Under rules that compare values](join-indexes.md#what-is-left) it did not: one new prefix
was compared with every code, and one new period with all those on its ward. The [index of values](value-index.md) lists no strings, and an overlap bounds each value on one side only.

## Options
Only the last was built.

| | |
|---|---|
| list strings in the index of values too | Every load would pay for it, whatever the rules, and five bytes of key do not tell real codes apart. It does nothing for periods. |
| keep the length of the longest period, and so bound the start on both sides | One long period undoes it. |
| rewrite the rule to join on a helper relation of buckets | Buckets would be terms, so equality, deletion, proofs and the audit would all meet them. |
| **a sixth part of a segment, which may list too much** (9d6825c, bb8cf78) | The join looks up and compares whatever it finds there. So nothing is ever taken out, and only the planner and one step of a round know of it. |

A period is listed by its start, among those of like length, so one long period costs one more look-up. A text is listed once for every four bytes, under a hash of what comes before.
The header says which indexes are complete. If equality renames a predicate, that makes another index, which is then built from all triples.

**The ward is part of the key.** The first design had only the period. But where all periods overlap and only the ward tells them apart, as with employments and companies, it would have
been far worse than no index. With the ward in it, a search reads at most that ward's periods and about a 255th of the others.

## What it gained
Work of a night that adds one triple, as a share of a rebuild's, in one process. 120 triples of each program were held back and added one at a time, each to the same closure.
The table has the worst of those from which no more than 100 triples follow. Work is a count, so it does not depend on the machine.

| | before | after | a rebuild's work grows by |
|---|--:|--:|--:|
| `prefixes` | 15.7% | 0.13% | 22% |
| `overlaps` | 3.0%, from the earlier entry | 0.03% | 6% |
| `ranges` | 1.7% | 0.03% | 8% |

A rebuild under such rules takes 1.1 to 1.5 times as long, by single runs on a busy machine. `tessera reason` has no later night, so it builds no such index and pays nothing.
On three nodes, 490,000 triples under all three rules took a dozen such nights and a deletion, had the right counts, and passed `tessera verify`.
The random tests now have such rules, and fail if either kind of search is made to find nothing.

## What is still over 1%
Of the suite's 40 programs, 35 are within it for these nights. In the other five, one triple takes part in a great many matches, nearly all of whose conclusions are known.

| | worst | why |
|---|--:|---|
| `barbell` | 26% | An edge closes one more triangle at a hub. All its neighbours are then searched for triangles again. The median is 0.006%. |
| `path-9`, `path-6` | 5.3%, 4.8% | An edge lies on a path between many pairs. On `path-6`, 660,000 are derived again, as a few sets. |
| `projected-product` | 3.1% | One more speaker of a common language. |
| `rule-chain` | 1.02% | The triple triggers 3,000 rules. |

The first four need the results of parts of a body to be stored, such as the nodes that are on a triangle. That was not built.

## Limits
- It costs 420 lines, in a round that was about fewer.
- Only the lower layer has such indexes, and only for atoms with a constant predicate whose subject is the thing that is sought.
- A key has 41 bits. Periods whose ends are *strings* are told apart only by their first five bytes.
- The planner guesses that a search finds a thousandth of the index. In case it is wrong, no more than 16 rows may search it. More get [an index for the one join](join-indexes.md).
