# JSON-LD keys and mappings of literals were left out in silence

**Found by** the review of 0.4 (K17).

**How it showed.** A misspelt key of JSON-LD, or a row of SSSOM that maps a literal, gave no triple and no word.

**Cause.** A parser could give only triples or an error.

**Fix.** It can also say what it has left out. Commands print that, Python warns, and a node's answer has it as `left_out`. The triples were right: JSON-LD requires that such a key be dropped, and a literal's mapping relates no two terms. So to refuse would reject valid files, and the W3C's tests.

**Test.** `what_a_syntax_leaves_out_is_said`.

**Cost.** None.
