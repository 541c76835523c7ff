# Parts of files took any amount of memory

**How it showed.** It was listed as not bounded, and had no script. By hand, 80 stalled parts of 8 MiB took a node of 512 MiB to 651 MiB, and now take it to 54.

**Cause.** Nothing counted the parts that were being sent. One that took over a second to arrive lost its room, so as to keep nobody out, and then counted nowhere.

**Fix.** Large parts have a room until they have been sent. While it is taken, parts have 128 KiB if they are fetched and 1 MiB if they are pushed, so no transfer waits for a stalled one.
Slow arrivals have a room too, and beyond it go to nameless files, for 30 s at most.

**Tests.** `readers_that_take_nothing_hold_little_memory_and_keep_nobody_out`, `slow_calls_beyond_their_quota_arrive_in_files`, and `files_of_any_size_arrive_whole_by_every_way`, now also without room.

**Cost.** A node that sends to many at once makes more calls. What is slow to reach a crowded node is written twice.
