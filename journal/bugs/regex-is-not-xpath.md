# Patterns were Rust's, and not XPath's

**Shown by** `query-regex-is-not-xpath`. **Cause:** `expression/pattern` passed the text on as it was, and made a row's error of what the library refused.

**Fix.** `expression/xpath` translates subtractions, blocks, `\i`, `\c`, `\w`, `\s`, `.`, the library's operators in classes, and the flag `x`. What cannot be translated fails the query or the run:
back-references, blocks other than 24 common ones, and a category of case in a class under `i`. `string:matches` is Notation3's and is unchanged.

**Left.** Under the flag `m`, `^` also matches after a newline that ends the text. `REPLACE` takes a pattern that matches the empty string, which XPath makes an error.

**Test.** `patterns_are_those_of_xpath`.

**Cost.** Rules with a constant back-reference, which never matched, are now refused.
