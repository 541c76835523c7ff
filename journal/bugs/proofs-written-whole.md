# One proof took a node past its memory

**How it showed.** `security-explain-memory`: 71 triples gave 1 GB of JSON. `rules-deep-proof-memory`: a chain of 22,000 links gave 2 GB of text.

**Cause.** The node wrote a proof into one string. The text grows with the square of the depth, and the JSON repeated a lemma up to 100,000 times, however
long its terms.

**Fix.** A proof is written as its client reads it, like an export. The JSON is abridged beyond 32 MiB too. Proofs of over 1 MiB have 21 MiB together (at 1 GiB; 64 MiB at 12 GiB),
and a larger one goes alone. At first all of them went alone, so one slow reader of a proof of 2 MiB kept out all others.

**Tests.** `large::a_deep_proof_is_written_as_it_is_read`, `large::an_unread_proof_leaves_room_for_the_next` and `large::a_proof_does_not_repeat_long_lemmas`.

**Cost.** That room is one more eighth of the share for upkeep, whose other parts are no smaller. A proof of over 256 KiB needs HTTP/1.1.
While large proofs that fill their room are being read, however slowly, another gets 503 from that node.
