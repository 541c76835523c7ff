# The reason for an attempt's end could outlast a purge

**How it showed.** By reading the code; it had no script. The reason may quote a term. If it reached the leader just after a purge, it stayed in the catalog's log.

**Cause.** A snapshot replaces the log when a command that may quote terms is refused after a purge. `EndAttempt` was not among those commands, and it is never refused.

**Fix.** It is among them, and counts as late if its attempt is from before the last purge.

**Test.** `a_report_that_comes_after_a_purge_does_not_stay_in_the_file` (consensus).

**Cost.** One snapshot for each such command.
