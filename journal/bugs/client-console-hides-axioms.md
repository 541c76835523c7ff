# The console hid axioms that read alike

**How it showed.** `client-console-hides-axioms`: of two restrictions with different facets, or with namesakes as fillers, one was shown.

**Cause.** Rows were merged by their displayed text.

**Fix.** No asserted row is left out. An inferred one is, only if an earlier row is built from the same terms. Facets are written out.

**Test.** `axioms_that_read_alike_are_all_shown` in `cli/tests/web/editing.py`.

**Cost.** None.
