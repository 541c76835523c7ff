# A correction in the console changed line ends

**How it showed.** `client-console-edit-changes-line-ends`: each CRLF of the literal became LF.

**Cause.** A text area gives all line ends as LF.

**Fix.** Lines get back the ends that they had, and a new line takes its neighbour's.

**Test.** `a_correction_keeps_the_ends_of_lines` in `cli/tests/web/editing.py`.

**Cost.** None.
