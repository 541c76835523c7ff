# Nights were refused for a purge that would free nothing

**Found by** an independent test of [the last fix](changing-nights-used-up-the-room-for-a-purge.md).

**How it showed.** After a `DELETE WHERE` of one triple, the night got 503 with a third of the disk free.

**Cause.** A graph that an update *may* have emptied counted as emptied. Reading the estimate showed more of that kind. Each of these counted whole as something to free:
- any graph from which an update deleted, if it also dropped another;
- all graphs, after `DROP NAMED` or a dataset's `DROP ALL`;
- every patch, even one that only adds;
- a sealed volume with one small replacement in it.

**Fix** (`node/files/superseded`). A batch counts once all its graphs have certainly been emptied. A batch now records how many of its rows delete, and counts with twice their share of its size. The eight largest volumes are read.

**Tests.** `small_deletions_and_replacements_stop_no_night` and `patches_that_mostly_add_stop_no_night`.

**Cost.** Eight bytes in each record. A node that is short of room reads up to eight volumes for the first large upload of each version. A node with room no longer estimates at all.

**Left.** A smaller volume still counts whole if it has a replacement, and else not at all.
