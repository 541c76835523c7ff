# Two tests of history files failed now and then

**How it showed.** `a_file_that_is_on_record_is_not_called_saved_with_only_two_history_files` failed once in CI, a second after its start. On a busy
machine it failed in 3 runs of 64, and with syncs that take up to 40 ms in 19 of 32, always with "File exists" in `block_history_file`.

**Cause.** A node is ready once it has compared its history file, and writes that for the first time just afterwards. The test put a folder in the place of the
file's draft as soon as the nodes were ready, when the node might have the draft there. A little earlier it would have found no file to replace.
`an_update_that_is_on_record_is_not_acknowledged_with_only_two_history_files` had the same race.

**Fix.** `block_history_file` first has a change acknowledged, which on three nodes means that each has written its file. The change sets the rules
that the cluster has already, and all assertions are as they were. The program is unchanged: it acknowledges nothing before it is in the files.
