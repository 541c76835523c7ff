# A salvage could lack a setting that had been acknowledged

**Found** as a lead, through [a test that raced](three-tests-raced.md). Revocations and blocks were suspected too.

**How it showed.** On a node that cannot write its history file, a revocation got 503, which is right. But `admin keep-versions`, `keep-changes` and `copies` got 200. A salvage reads only that file.

**Cause.** These settings, and the number of partitions, were added to the history file, but not to the commands that wait for it.

**Fix** (`consensus/handle`). They are confirmed as tags are, on most of the machines that are up.

**Test.** `alarm::no_setting_is_acknowledged_before_a_salvage_would_find_it`.

**Cost.** One more round trip for those commands.
