# The console said that a saved edit had failed, and `command` ignored Python's pinned version

**Found by** an independent test of the clients, the first with `client-console-saved-edit-is-reported-as-failed`, the second as a lead.

**Cause.** If the answer to Save was lost, a second Save first asked for the draft, and stopped at its 404. And `connect(version=1).command("query", …)` passed the view's draft and dataset on, but not its version.

**Fix.** Save goes on to publish under the draft's id, and so gets the first answer. `command` gives the version to each command that reads one.

**Tests.** `a_save_whose_answer_was_lost_can_be_repeated` in `cli/tests/web/outcomes.py`, and `test_a_command_that_reads_keeps_to_the_pinned_version`.
