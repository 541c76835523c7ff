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
the sender with the most uploads that wait for their client loses its newest, with a 503. **Test:** `senders_with_all_the_turns_give_one_up`.

**As many senders as turns** (`uploads-many-slow-senders`) still kept the next one out, since a sender's only upload was never ended, lest slow senders end each other's for ever. Now the newest
that is 10 s behind 64 kB a second goes, but only if older slow ones have three quarters of the turns. Those are never ended for this, so they finish, and the others move up.
**Tests:** `as_many_slow_senders_as_turns_give_one_up`, `of_senders_with_one_upload_each_only_the_newest_slow_ones_go`.
**Cost:** on a full node, an honest slow upload in the last quarter gets a 503 and must begin again. A node whose turns are held by faster uploads, or that has a long queue, is still busy, and says so.

**A queue of slow senders** still did: a freed turn went to the head of the queue, and only a quarter of the turns was freed in 12 s. [A spool](../spool.md) has replaced all these rules for turns, and their tests.
