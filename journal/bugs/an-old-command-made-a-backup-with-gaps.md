# The `backup` command of 0.4 dropped fields of the records

**Found** by an independent test of the upgrade. It exited with 0 against an upgraded cluster. After a restore of its backup, a true retry of a file got 409.

**Cause.** It writes back only the fields that it knows, and the nodes served it like any client.

**Fix.** `GET /admin/backup` answers 409 to the headers of that command: no `User-Agent`, and `Accept: */*`. It sends nothing else to know it by.

**Test.** `repeats::the_command_of_an_earlier_release_gets_no_history_to_back_up`.

**Cost.** The command has to be upgraded wherever it makes backups. Another program with just those headers has to add a `User-Agent`.
