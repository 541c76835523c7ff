# A `PUT` to a source's graph did not say what it had left out

**Found by** an independent test of 0.6.

**How it showed.** A misspelt key of JSON-LD deleted a value.

**Cause.** The parser's notice was dropped with the text.

**Fix.** It is passed on to the answer.

**Test.** `cli/tests/drafts/confined_edits.rs`.
