# Reading SPARQL-RL, and knowing that the reference means it

## The problem
Rules that negate, count and compute were to be written in SPARQL 1.2 RL. The language is a draft, no parser of it can be used as a library,
and the tests at hand are from July 2026, before `GROUP`. We went by the draft's grammar at 004346d1 of w3c/data-shapes, and its text at 04ecbb4a.

## The parser (63da394)
Rules and triples are read by recursive descent, which checks the scope of each variable as it goes. So every mistake has its token, and needs no second pass.
For expressions there were three ways. Only the last was built.

| | |
|---|---|
| a parser of our own | a second table of some 45 functions and their arities, to be kept like that of queries |
| hand spargebra the text as written | it would need the prefixes, and a walk over its tree to find variables and IRIs. No caret for a refusal |
| hand it the tokens, with `?0`, `?1`… for each variable and IRI | chosen: 200 lines, and no walk over a tree |

The last has a second gain. An IRI in an expression must stand for its canonical member, and as an input it gets that like any variable's value.

An IRI that is computed *inside* an expression must too, as in `FILTER(?x = IRI(?text))`. The engine cannot stop in mid-expression to ask another
machine. So the parser gives such a call a hidden `SET`. Written plainly, that would drop the solution on an error that `IF` or `||` should have ignored.
It is therefore `COALESCE(IRI(…), false)`, and its place is taken by `IRI(?hidden)`, for which `false` is the error again.

Two wrong guesses about spargebra: that a line for each token would tell which one is at fault (it reports up to a keyword's length further on), and that
space may stand between any two tokens (not after `CONCAT`). Tokens are now 16 spaces apart, but for brackets. It takes exponential time over `(!(!(!…`, as it
does in queries, and the sandbox ends that.

## The W3C's tests
142 of 192 pass, on the reference and on the engine, among them all 8 of `GROUP` and 23 of the 24 others that evaluate. The [rest](../crates/conformance/tests/sparql_rl/unmet.txt) are
refused: 42 have RDF 1.2 terms, 7 have syntax that the draft dropped, and one reuses a variable as it now forbids. A negative test of syntax that has RDF 1.2 in it passes for that reason,
and so says little.

## The reference against Oxigraph (56cb3d6)
clingo has no decimals and no functions on IRIs, and translating our parsed rules for it would have repeated the parser's mistakes. Instead the generator writes each
rule twice, once as a `CONSTRUCT`, and knows strata of its own. Oxigraph's evaluator then shares nothing with us above the lower layer.

50,000 programs agree. One differed on the way, and the fault was in the query: `FILTER(BOUND(?n))` is for its whole group, where a later triple bound the `?n` that an empty `MAX` had not.
In the first 2,000 programs only 59 rules with `SUM` concluded anything, so the test now counts the fruitful rules of each kind and wants 100.

That leaves out what Oxigraph cannot judge: constants that the data equates, ties in `MIN`, exact sums. Those have [cases written by hand](../crates/conformance/tests/sparql_rl/cases.rs), and
are in the random programs that hold the engine against the reference.

On real data, the [direct parents](../examples/direct-parents.srl) over `owl-el` on the Gene Ontology of 2013 are the 62,197 edges that a script gets by reducing ELK's 479,236 pairs.

450,000 random mutations of the W3C's files and ours made the parser panic on none. The fuzz target `rules` reads each input in both languages, but has not been run since it does.
