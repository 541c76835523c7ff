# Patterns were Rust's, and not XPath's

**Shown by** `query-regex-is-not-xpath`. **Cause:** `expression/pattern` passed the text on as it was, and made a row's error of what the library refused.

**Fix.** `expression/xpath` translates subtractions, blocks, `\i`, `\c`, `\w`, `\s`, `.`, the library's operators in classes, and the flag `x`. What cannot be translated fails the query or the run:
back-references, blocks other than 24 common ones, and a category of case in a class under `i`. `string:matches` is Notation3's and is unchanged.

**Found in review.**
- Under the flag `m`, `^` and `$` matched after a newline that ends the text. `[:alpha:]` became a class of POSIX.
- `REPLACE` took a pattern that matches the empty string, and a stray `$` or `\` in the replacement. XPath makes errors of both.

**Tests.** `patterns_are_those_of_xpath`, and rows in `results_are_these_very_terms`.
`every_function_agrees_with_oxigraph` has Oxigraph make the same error of the empty pattern.

**Cost.** A rule with a constant back-reference, which never matched, or with `\p{IsLatin}`, is now refused (see [upgrade-with-refused-rules.md](upgrade-with-refused-rules.md)). `^` under the flag `m` is slower on text beyond ASCII.
