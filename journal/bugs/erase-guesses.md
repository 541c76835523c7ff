# `erase` acted on guesses, and reported what it had not done

**How it showed.** `input-erase-takes-another-prefix`: a prefixed name erased another person, or nobody. `storage-erase-misspelt-name`: a
misspelt name purged, and ended with "erased". `storage-erase-misses-graph-name`: so did a name that stayed in a batch's record.

**Cause.** Names were expanded with the cluster's prefixes, which come from a look at the text, or else as OBO ids. The checks before and
after asked only the latest version.

**Fix.** `erase` takes only whole terms and its own `--prefix`. `POST /admin/mentions` also searches every chunk for the terms that the
version lacks, and the records of batches and the rules of all versions. The command fails before it changes anything if a term is nowhere,
and at the end if one is anywhere. A declaration on a line that is commented out no longer counts for queries either.

Once its purge has published, a repeated command looks just like a misspelt one. So the command keeps an empty file on its own machine while
it works. A hash of the term in the cluster would do it for all machines, but would confirm a guess at who was erased, in every later
backup.

**Tests.** `a_name_means_only_what_the_command_is_told`, `a_term_that_no_batch_has_starts_no_purge`,
`an_erasure_that_is_interrupted_after_its_purge_can_be_repeated` and `a_name_that_stays_in_a_record_is_not_called_erased` in
`cli/tests/runs/erase.rs`. Python's test expected a warning for a misspelt name, and now demands the error.

**Cost.** An erasure reads every chunk once more, or twice if the version lacks a term. Repeating one that has ended fails with status 2.
The answer has four more fields, and nodes a new call, `read.find_terms`.

**Found in review.** A prefix in an XML comment, or in a `#` comment after a statement, still counted for queries. It no longer does
(`declarations_are_found_in_each_syntax`).
