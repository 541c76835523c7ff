# Python hid the warnings of `erase`, and a dataset's writes needed an admin

**Found by** an independent test of the clients: `client-python-erase-hides-what-stays` and `client-python-dataset-writes-need-admin`.

**Cause.** The package passed on only four kinds of line from the command. So nobody heard of a text that still had the erased name, of a former archive, or of a failed dataset.
[The guard against writing outside a dataset](client-python-dataset-changes-other-graphs.md) lists the datasets, which only an admin may do. Its tests had no tokens.

**Fix.** Those lines become warnings, with the lines that continue them. A token that may not list the datasets goes without the guard, as in 0.4.

**Left.** Such a token can slip outside the dataset, unless it is confined to it. To tell it the patterns would show a writer what only admins may see today, and that was not built.

**Tests.** `test_erase_warns_of_a_text_that_still_has_the_name`, and `test_a_writer_who_is_no_admin_changes_a_dataset`, which imitates the refusal. The script has a real token.
The expected failure is `client-python-writer-slips-out-of-dataset`.
