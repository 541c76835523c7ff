# One proof took a node past its memory

**How it showed.** `security-explain-memory`: 71 triples gave 1 GB of JSON. `rules-deep-proof-memory`: a chain of 22,000 links gave 2 GB of text.

**Cause.** The node wrote a proof into one string. The text grows with the square of the depth, and the JSON repeated a lemma up to 100,000 times, however
long its terms.

**Fix.** A proof is written as its client reads it, like an export. The JSON is abridged beyond 32 MiB too. The node holds only one proof of over 1 MiB at a time.

**Tests.** `large::a_deep_proof_is_written_as_it_is_read` and `large::a_proof_does_not_repeat_long_lemmas`.

**Cost.** A proof of over 256 KiB needs HTTP/1.1. While a large proof is being read, another gets 503 from that node.
