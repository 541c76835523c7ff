# Slow clients kept others out

**Shown by** `security-stalled-uploads-block-others`, `security-slow-reader-keeps-out-proofs`, and the slow writer of docs/operations.md.
**Cause:** a turn, an upload's memory and a proof's room were kept for as long as the client did anything at all. And the memory of the one favoured upload also counted against the part
that the others share, so none of them could have a byte.

**Fix.** It no longer counts there. One sender gets three quarters of the turns, and queues for those first. While somebody waits, an upload that is 10 s behind
1,000 bytes a second loses its turn, the favoured upload is ended if it is 10 s behind 64 kB a second (`ingest/turns`), and so is a large proof whose client has kept it waiting for 10 s.
Nobody is cut off while nobody waits.

**Tests.** Those of `cli/tests/storage/slow_clients.rs`, `one_sender_leaves_turns_to_others`, `a_stream_with_most_of_the_budget_leaves_the_shared_part_to_others`.

**Cost.** On a crowded node an honest client that is so slow gets a 503 or a broken answer, and must try again. One sender has 48 uploads at once, and had 64.

**Several senders together** could still take all turns, at over 1,000 bytes a second each. Now a sender's first upload queues ahead of others' further ones. Once it has waited for 10 s,
the sender with the most uploads that wait for their client loses its newest, with a 503. A sender's only upload is never ended for this, or slow senders could end each other's for ever. So with as many senders
as turns, the next waits its turn, which is still open (`uploads-many-slow-senders`). **Test:** `senders_with_all_the_turns_give_one_up`.
