# Data could give orders to the terminal

**How it showed.** `security-control-character-reaches-terminal`: U+009B passed through `explain`, `verify`, `diff` and `batches`.

**Cause.** Only tables replaced control characters, and N-Triples does not escape this one.

**Fix.** `terminal::Harmless` writes them as `\u009B`. Messages, errors and proofs always go through it, and other data if stdout is a terminal.

**Test.** `data_gives_no_orders_to_a_terminal` in `cli/tests/client.rs`.

**Cost.** None.
