# A correction of a purged row had the wrong state

**Found by** a review of 0.6.

**How it showed.** Adding a row that the source still sent was listed as applying.

**Cause.** Releases lose the rows of purged masks, and the stored head was taken for what the source says.

**Fix.** Each release notes which of those rows it has. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `a_purge_keeps_the_states_that_rest_on_what_it_erases`.
