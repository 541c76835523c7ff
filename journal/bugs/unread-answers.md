# Unread answers stopped a node, or filled its memory

**How it showed.** `security-unread-answers-wedge`: with 520 unread answers a node answered no query and stored no copy.
`security-unread-answers-memory`: 2,000 of them took 2.4 GiB.

**Cause.** An answer's writer waited for its client on one of the 512 threads that the files need too. And once a query had given back its
permit, nothing counted what it had queued.

**Fix.** Writers have threads of their own (`read/stream`). Every answer of over 16 KiB, on any route, counts against one share while its
connection is full (`http/unread`). When that share is used up, a connection that has stopped reading, or one of a token that holds more, is
closed. Otherwise the new answer gets 503.

**Tests.** `stream::an_unread_answer_holds_no_thread_of_the_node`, `large::unread_answers_are_held_to_their_share`, and the cases in `http/unread`.

**Cost.** At most 28 long answers wait for slow clients at 1 GiB, and 85 at 12 GiB. The share is a quarter of the one for upkeep, whose other
parts were not made smaller: if all are full at once they pass it by three tenths, with that for [imports](imports-in-the-catalog.md).
The kernel's buffers are not counted.

## Two bugs that this fix brought
- A backup over a slow link crowded itself out: a few of its eight transfers filled the share, the others got 503 until `--patience` ran out, and the
  backup failed. Its chunks now have room of their own, and wait for it in turn before they are read. That is another eighth of upkeep's share, so all
  parts together may pass it by over four tenths. Test: `large::the_chunks_of_a_slow_backup_wait_their_turn`.
- One answer as large as the share, such as a long list of batches, kept out all others while its client read slowly. Now none counts as more
  than half, so two such may wait at once. Test: `unread::one_answer_does_not_keep_out_all_others`.

The chunks' room has a cost. At 1 GiB it holds one large chunk at a time. A paused backup [gives up its turns](paused-backup-keeps-its-turns.md).
