# Notation3's `{}` and `_:b => {…}` were misread

**Shown by** `rules-n3-misread`.

**Cause.** The parser turns a formula into a blank node, so an empty one looked like any other.

**Fix.** Each formula is given a first statement that marks it (`rules/n3/braces`). Both are refused now; `{} => {…}` is still a fact.

**Tests.** Rows of `refusals_give_file_line_and_reason`, and `a_brace_in_a_string_or_a_comment_opens_no_formula`.

**Cost.** Rules of 0.2 that have either must be mended.
