# Nights that changed all values, or dropped their graphs, used up the room for a purge

**Found by** an independent test of [the last fix](nights-used-up-the-room-for-a-purge.md).

**How it showed.** Nights were taken until the purge no longer fitted. Every later night got 503.

**Cause.** A node guessed from the closure's size whether a purge would still fit, and stopped keeping room once it seemed not to. That size includes dead terms. And what an update had dropped did not count as something to free.

**Fix.** The guess is gone. While a purge would free much, large batches leave its room, and room for their own run, until one has been tried. Batches in graphs that an update has emptied count as freed.

**Tests.** `nights_whose_values_change_stop_while_a_purge_can_still_free_the_disk`, `nights_that_drop_their_graph_stop_while_a_purge_can_still_free_the_disk`.

**Cost.** A cluster that has much to purge and already lacks the room refuses large batches until a purge has been tried, or cancelled.

**Left.** What a purge would free is still an estimate, which misses dropped batches whose records are sealed. After a purge that failed or was cancelled, no room is kept until the next.
A closure that grows past about a third of the disks by additions alone may leave no room either. Rebuilds still store [dead terms](../dead-terms.md).
