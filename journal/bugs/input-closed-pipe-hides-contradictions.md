# `reason | head` hid contradictions

**How it showed.** `input-closed-pipe-hides-contradictions`: `--fail-on-contradiction` exited 0, and `--report` was not written.

**Cause.** The command ended at the failed write, and a closed stdout turned every error into success.

**Fix.** `reason` goes on after a reader has left, whether that read the closure or the report. No other command has work left after it writes.

**Test.** `a_reader_that_has_had_enough_hides_no_contradiction` in `cli/tests/bad_input.rs`.

**Cost.** None.
