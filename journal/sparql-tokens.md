# Reading a query token by token

## The problem
With 0.1, `VALUES ?x { ec:1.1.1.1 }` gave three rows, and `VALUES (?c ?b) { (1 <urn:lsid:a#b>) }` got a 400. The first is a
fault in `spargebra`'s rule for local names, which allows one run of dots. The second was ours: a scan of the bytes refused any IRI
that the parser might take for a comparison, and could not tell a row of VALUES from an expression.

Both have one cause. The standard cuts a query into the longest possible tokens before it parses, and the parser has no tokens.
Reading its grammar with that in mind turned up three more wrong answers with status 200, each then seen at 0.1:

| query | read as |
|---|---|
| `?x :charge +1` | the path `:charge+` and the object `1` |
| `sameTerm(?n, +1)` | the value of `+` applied to `1`, which is the term `1` |
| `?x a:b`, with `a:` not declared | `?x a :b` |

## Options
- **A newer release.** `spargebra` 0.4.9 differs from 0.4.8 only in its dependencies, and no release of `oxttl` goes with those.
- **Escaping dots in the scan of bytes.** That mends one case, and the scan did not know where a name ends.
- **A parser of our own.** The grammar is long, and its translation to the algebra is where the subtle mistakes are.
- **Tokens of our own, respelled for the parser.** Chosen. One regular expression cuts the query, and each token that the parser
  could misread is given to it in a spelling that it cannot. The limits on the cost of parsing count the same tokens, so they no
  longer guess. Positions in errors are mapped back to the query as it was sent.

To cut `a.a.a.…` into keywords would be quadratic, as each `a` may start a prefix that reaches to the end. So such a run is one token.
`IF(?a<1,2>1,true)` used to be accepted and is now an error, as the standard has it; the message says where to put the space.

No W3C test was excluded because of a library: the exclusions were for named graphs, Update and federation. The same 777 of 830 pass.

## XML
XML 1.0 cannot hold most control characters, even as references, and RDF/XML cannot hold a predicate such as `<x:1>`. Leaving them
out or replacing them would be a wrong answer, so such an answer is refused. Two more faults showed on the way: a carriage return
inside a literal was written plainly, and so read back as a line feed, and `oxrdfxml` makes an element name of any class, so that
`?s a <x:1>` was ill-formed although RDF/XML can say it. That cannot be turned off, so we write RDF/XML ourselves, in forty lines.

## Escapes, and characters beyond U+FFFF
A later check found two kinds of valid query that still got 400. `spargebra` reads `\u` only in strings and IRIs, and its names end at U+FFFD.
It has a feature that replaces every escape before parsing, as the standard says. We did not take it: our own tokens would then differ from its, and
`"\u0022"` or `"\\u0041"`, which clients write, would become errors. So we replace the escapes outside strings and IRIs ourselves.
A prefixed name with such a character is given as its IRI. A variable, a prefix or a blank node gets another name, and the answer's columns get theirs back.
