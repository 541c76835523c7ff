# Tests on values in rules

## The problem
`math:greaterThan` and its kin must compare as SPARQL does, and are called for every match of a rule.

## Options
- **Call the query engine's evaluator.** `spareval` keeps its comparisons private, and evaluates an expression only as part of a query. Its
  terms own their text, so each call would allocate.
- **Compare the canonical texts with `oxsdatatypes`**, which `spareval` uses too (6c30053). Chosen. A call allocates only for a literal with
  escapes. The price is a second list of datatypes, so a test holds all ten operators against SPARQL filters on every pair of some sixty terms.

The test found two cases in which `spareval` departs from the standard, in 0.2.9 and 0.2.10 alike: it does not order `false` before `true`, and it
has `NaN >= NaN`. It also makes an error of `NaN < 1`, which is false. Queries now rewrite these comparisons (`query/sparql/comparison`). Computing
all operands beforehand would have been simpler, but a filter such as `STRLEN(?x) > 5` could then no longer run where the text is. Where the standard allows an answer in place of an error, such as `"a" != 1`, rules give the answer that queries give.

## Proofs
The prover works on ids. It fetches the texts of the tested literals in one round trip for each batch of matches, and in none for rules without
such a test.
