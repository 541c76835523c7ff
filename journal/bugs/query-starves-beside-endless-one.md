# A spread query starved beside an endless one

**Found by** CI: `stages::tasks_end_with_their_query_and_leave_room_for_others` ran out of its 60 s in one run of four. 0.6 has the same code.

**How it showed.** We had suspected the machine's load, or the low priority of tasks. But on idle cores the query took 0.08 s alone, and beside the endless one 8.3, 8.3, 10.8 and 13.1 s.
Twice it stood at 44 of its 55 tasks until its limit of 15 s. The count of tasks by node showed that, and that all had been done in the query's own slot.

**Cause.** The endless query, of the same token, had every place for tasks. The other's own slot took only a task that had come back after 250 ms in some node's queue.
But every idle slot could take that task too, and whichever was woken first did. Once there were fewer tasks than slots, the order of waking could repeat for ever: a livelock.
Each bounce also sent the plan again, which among 200 nodes would be 1,600 calls a second for a query that is only waiting.

**Fix** (`read/queries/waiting`). A node that has been too busy is offered nothing more until it says that it has had room. For that the query waits in its queue without a task.
All tasks that the node could have done are overdue at once, and an idle own slot has the first call on them. The query now takes 0.18 to 0.32 s beside the endless one.

Longer waits for each bounce would have cut the calls, but would have left tasks in queues while the own slot idles. A place for each query on each node would let one token take the others' places.

**Tests.** `a_stage_ends_in_any_order_of_its_slots_though_no_node_ever_has_room`, and `a_query_that_finds_no_place_for_its_tasks_always_does_them_itself`. The test that failed is unchanged.
