# A pipe in the place of one of a node's small files stopped it for good

**How it showed.** By reading every place that opens a file in the data directory, and then by trying. With a pipe as `FORMAT`, `rooms` or `catalog/identity`, a node never started, and said nothing.
With one as `probe`, `history.end` or `checked`, it said that its disk hangs. With one as `rooms.draft`, it silently ceased to note the members' rooms. No restart could have helped. No data was lost.

**Cause.** Only chunks, segments and files of records were refused if they were no regular files. And that check came before the open, so a pipe that took the name between the two was waited for all the same.

**Fix.** `disk::open` and the new `disk::create` open without waiting, and then look at what they have got. What is to be written replaces a pipe or a device. A folder is opened only if it is one.
A file with a lease is still waited for, as the fault suite's hanging disks need. Transfers and staged files that are being adopted are opened to read and write, which Linux never holds up; writing at an offset then fails.

**Tests.** `bad_disks::no_pipe_in_the_place_of_a_file_holds_up_a_node`, and `disk::a_pipe_that_takes_a_name_at_any_moment_is_not_waited_for`.

**Cost.** Three more system calls for each file that is opened.
