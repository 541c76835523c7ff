# Expressions: one direct evaluator for queries and rules

Queries with expressions took 49 times Virtuoso's time, and rules that compute were about to need the same expressions inside a join.
`spareval` did them. It evaluates a bare expression only by compiling it for each row, so we drove it through a query that read a fake service, and rewrote
comparisons, casts and patterns where it departs from SPARQL. Every argument was parsed into owned strings, and every result printed and parsed again.

## The options
- **Move that into a crate as it was.** It has no way to say what it reads of a term, works only on batches, and its rewritten comparisons repeat their operands. It is
  in history up to 56cb3d6.
- **Walk our own tree over values that borrow from the canonical text** (438adc9, used by queries from 2be4bd9). `oxsdatatypes` still has the calendar, and `regex` the patterns. Chosen.

Nanoseconds of CPU for one row, from two texts to the text of the result, the best of five on a busy machine. `spareval` has none of our rewrites here, which flatters it.

| | `spareval` | direct |
|---|--:|--:|
| integers, `?a + ?b * 2` | 1,230 | 150 to 250 |
| integers, `?a < ?b` | 1,200 | 110 |
| decimals, `?a * ?b` | 2,010 | 280 |
| doubles, `?a * ?b` | 1,460 | 380 |
| dates, `YEAR(?a) - YEAR(?b)` | 1,520 | 390 |
| `CONTAINS`; `REGEX` | 890; 880 | 140; 280 |
| `IRI(CONCAT(…, ENCODE_FOR_URI(?a)))` | 1,010 | 650 |

The price is lines: about 2,100 where some 950 were deleted. `spareval` stays as the tests' oracle, for every function on every pair of 54 awkward terms.

The N3 tests on values had a second comparison of their own. With this one (b3b1a94) they were at first 15 to 45% slower on all but integers, since a value was copied twice. Without that
copy, and with our own parser for short decimals: integers 86 to 39 ns, decimals 121 to 114, doubles 118 to 116, dates 231 to 214, strings 68 to 70.

## Not fetching a text
Once a formula was cheap, a profile showed it at a few percent, and the rest in fetching texts. So a formula says what it reads of each variable.

- **Kinds.** An id tells whether its term is an IRI, a blank node or a literal, but a clique may have both of the first two. The first design (2be4bd9) asked the owners for the size of each key's
  clique, and fetched a batch's terms if one was larger than one. Where aliases are common that is every batch, and it cannot skip anything. The second (f6a93f3) asks once for each version whether
  any blank node is in a clique. If none is, ids decide, and since they sort by kind, owners read only the range that can pass. If one is, the texts are fetched.
- **`?a != ?b`.** Different keys have no term in common, so only rows with equal keys, or with two literals, are decoded.
- **Once for each distinct argument.** We had planned a table of results for each query. It was not needed: the planner now forgets dead variables before a `BIND`, so owners
  send each distinct value once, with its count.

One node on two cores of a virtual machine, 4 million generated triples with `equality`. Medians of three, in milliseconds, with the same answers. "After" also has the new planner, stages and dictionary.

| | 56cb3d6 | after |
|---|--:|--:|
| count `?s ?p ?o` with `isBlank(?s)` | 14,110 | 58 |
| the same with `isLiteral(?o)` | 6,843 | 387 |
| count `?s a ?o` with `?s != ?o` | 5,373 | 817 |
| `REGEX` on all labels | 956 | 259 |
| `SUM(STRLEN(?label))` | 1,346 | 323 |
| `SUM(ABS(?position - 5) * 2)` | 108 | 44 |

What is left in the slow ones is the cost of a row, and of sending whole texts to the task that reads them, even for `LANG`.

## Decisions about values
- **`SUM` is exact.** Integers and decimals add in 128 bits, and doubles as big integers over a power of two. The result is written out in full and parsed, which rounds once and correctly. So
  parts merge in any order, and a member can be taken out again. A double costs 180 ns, and an integer 55.
- **`MIN` and `MAX` go by the total order of `ORDER BY`,** and ties by text. SPARQL's `<` alone would leave all `xsd:gYear`s unbeaten, and make the earliest their maximum.
- **Doubles are written `1.0E3`** in queries too, since rules must, and two forms would make a query miss what a rule has computed.

## What was wrong
- The library makes an error of `(1/3) * 0.5`, `0 / 0.5` and `1000.5 / (1/3)`, and so queries had dropped those rows. `REPLACE` took `$1a` for a group's name.
- It adds a duration that has both months and seconds a month at a time, also to compare two. One literal such as `P1MT9223372036854775807S` would have held up a run for hours. A test that tries
  every function at the ends of each datatype found that by not ending.
- We first compared formulas by `spargebra`'s text of them, which drops parentheses, so that `(a+b)*c` was `a+b*c` (mended in 9d37eab).
- Two attacks in the tests of sandboxes had been costly only through `spareval`. Others took their place (a3858bc).
