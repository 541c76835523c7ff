# A report said for good that it was not worked out yet

**How it showed.** By reading the code; it had no script. `tessera report` and the console told the user to try again, although the leader had given up, or a
purge or later runs had dropped the version.

**Cause.** A report without `changes` looked the same in all these cases.

**Fix.** The leader notes the reason in their place, also if this release refuses the version's rules, which it used to try for ever. The report has it as
`no_changes_because`, which also says when the version is gone. A purge erases the reason, as it does the changes.

**Test.** `a_report_that_cannot_be_made_is_given_up` (storage).

**Cost.** One more field in a run's report.
