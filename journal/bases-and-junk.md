# Bases, junk and imports

## `.` and `..` in a base
With `@base <http://e/a/../b/c>`, `<d>` came out as `http://e/a/../b/d`. The cause is one function of oxiri 0.2, which all the parsers share: Turtle,
TriG, RDF/XML, JSON-LD, Notation3, SPARQL and its `IRI()`. oxiri 0.3.1 is right, but no released parser uses it, and its interface differs.

| option | |
|---|---|
| Refuse such a base, as JSON-LD did | Six guards, each finding the base in another syntax, to refuse valid input. |
| Normalise the base before the parser sees it | The same six places, and wrong for `<#x>`, which must keep the base's dots. |
| Normalise every IRI afterwards | Wrong: an absolute IRI must stay as written, and afterwards it cannot be told from a resolved one. |
| **Patch oxiri 0.2 with an adapter over 0.3** | One file, with no algorithm in it. JSON-LD's refusal is deleted. |

The adapter does not call 0.3's `resolve` on an absolute IRI, since that would remove its dots too. `crates/oxiri` goes when the parsers move on.

## Junk that parses
The report was of OBO, where any `word: text` is a header line. We put 25 short texts, such as a failed download leaves, through eight formats.
It was not only OBO:

| text | was read as |
|---|---|
| `Error: 404 not found` | OBO of two triples, also in a file named `.owl`, `.ofn` or `.owx` |
| `{"error": "not found"}`, `null`, `[1,2]` | JSON-LD of no triples, as the standard demands |
| `<?xml version="1.0"?>`, or nothing at all | RDF/XML of no triples |
| `<error xmlns="http://s3/">…` | RDF/XML of two triples |

Refusing a replacement with no triples would have missed half of these, and forbidden emptying a graph on purpose. So each syntax must now show one sign
of being meant. That refuses a little valid input: RDF/XML that never declares the namespace of RDF, and JSON-LD with no keyword and no IRI as a key.
A replacement is now [judged by what it would leave](broken-downloads.md), which took the place of most of these tests.

## Imports
There were four ways out of the folder: `../`, `file:`, a `rewriteURI` that passes on the `../` of the imported IRI, and a link. One test of the
resolved path covers them all. Ontologies made with the ODK do import `../patterns/definitions.owl`. Leaving that out with a warning would make their closures smaller
unnoticed, so it is an error, which naming the file as an input lifts. I hoped that this would do, but
`ingest --replace` gives each import a graph of its own only if it is not named. So there is `--imports-from DIR` too.
