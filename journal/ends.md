# Filters and aggregates by the ends of a pattern

**The problem.** QLever was 6 times as fast on numbers, 27 times on prefixes and languages, and 28 times on counts over the whole graph. The targets, in CPU over 0.5, were 0.2 for those families, 0.65 for all 86 queries of that comparison, and 1.1 for any one.

The profile was flat. A label that was only tested cost about 1.1 µs: a count for each key in a hash table, a row, a request for its text, a second table, a copy of the text, and a second row. The test itself was an eighth of that.

## The options
| | |
|---|---|
| Send the filter or the aggregate to the owner | The least work. But an owner is the node itself, and a user's regular expression may only run in a sandbox. Not built. |
| A parsed column of numbers, or tags by frame | Only those would reach QLever on its best queries. They need a cache at the owners or a new format. Not built. |
| **The owner lists its ends, and the sandbox goes through the list without rows** | Built. A key's text lies with its entries, so one pass gives both. Where kinds are enough, the owner sends three sums. |

There are two readers of that list. One adds it into aggregates without keys. The other gives the terms that pass a filter to the ordinary match, so it serves any query that begins with such a filter.
A key that is no hub is in one partition, so `COUNT(DISTINCT)` needs no set. Hubs, cliques and long terms take a slower way, and there is no threshold, so the small graphs of the random tests take every path.

## A wrong answer on the way
The second reader is chosen by a sample, and at first each task sampled its own partitions. But the two ways share out the matches differently: a count by totals adds an object's aliases in the partition of that object.
So tasks that chose differently lost or doubled matches. The new test passed, and so did the first 1,016 random seeds. Seed 1017 found it, and is now among those that always run. All tasks take the same sample.

## Figures
A `fast` build against the release build of 0.5, on one node of four workers. The graph is `generate --triples 10M --seed 77 --real-nights` with ten million triples of a cohort. Each is the least CPU of three runs in turn, or of one if that took over 2 s, on a machine with a load of about 200. All answers agreed.

| | 0.5, ms | now | ratio |
|---|--:|--:|--:|
| distinct subjects of the graph; its objects | 27,782; 11,443 | 759; 485 | 0.03; 0.04 |
| distinct labels | 1,328 | 28 | 0.02 |
| triples with a blank subject; with a literal | 24,415; 4,542 | 3,127; 646 | 0.13; 0.14 |
| three prefixes of labels | 1,145 to 1,195 | 488 to 676 | 0.42 to 0.57 |
| sums, means and the least of numbers | 31 to 50 | 17 to 27 | 0.51 to 0.62 |
| all triples; all predicates; two large classes | | | about 1 |
| **the slow families, geometric mean** | | | **0.45** |
| **all 86** | | | **0.72** |

**So all three targets are missed.** The worst query was a narrow range of numbers, at 1.81: its look-ups took it past its trial, and into tasks. A trial now adds up such a query without look-ups. Paths, which this did not touch, were at 1.2 to 1.6, and that was not followed up.
Some joins had already become a third cheaper through [mapped files](mapped-files.md), which is part of the 0.72.

## What is left
- A text still costs 400 ns or more, half of it to find and unpack it. The labels of subjects with aliases are read twice.
- Groups with keys, sorts and queries with several patterns before the filter still make rows.
- Counting by predicate outgrows its trial on 5,000 predicates, and two large classes are still probed and not merged.
- Nothing was timed on four nodes.
