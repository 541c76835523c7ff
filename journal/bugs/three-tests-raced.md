# Three new tests failed now and then

**Found by** a full run of CI, and by repeating the new tests under load. Each mended test then passed 36 times under load.

| test | cause | change |
|---|---|---|
| `late::a_node_that_wakes_does_not_save…` | A named write met the election that follows a pause, and got a 503 that is allowed. | After such a 503 it plays another round, until both named writes get 201 and can be read. It also checks that the unnamed ones left nothing. |
| `lost_chunks::chunks_without_a_record_raise…` | It salvaged a node that had reported its loss, but had not yet written its history file anew. | It waits for the file. |
| `rivals::so_it_does_for_a_salvage_of_both_sides` | Probably `admin keep-versions` returns before the history file has the change, which is all that `salvage` reads. | It saves a batch after each change. |

The last is also a lead: a salvage may lack such a setting if every node died right after it.
