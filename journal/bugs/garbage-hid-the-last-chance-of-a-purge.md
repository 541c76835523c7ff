# Garbage hid the last chance of a purge

After a cancelled purge, nights are refused for the next one only while its room is still there. A test of that failed once in a full run: the nights went on until the disk was full.

**The cause.** A copy of the test printed the free room before each night. In three of eight runs it began 5 or 10 MiB lower, and came back two seconds later: files that waited to be collected.
Meanwhile the room seemed too small for a purge, so the nights went on, and used it up in earnest.

**The mend.** Both judgements, whether a purge still fits and whether an upload would take its room, now count the files of ended jobs as room. The folder is listed only when an upload is short of room and a purge would free much, or has stopped.
With the first alone, 16 of 16 runs stopped in time, 14 of them with such files. The second keeps a refusal from depending on the moment of the collection, and was only reasoned about.

The test is unchanged. It meets this only when nights are quicker than the collection, so no test fails each time without the mend.
