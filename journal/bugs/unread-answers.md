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
