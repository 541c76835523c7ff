# An update at a second dataset was taken for a retry

**Found by** an independent test of the clients.

**How it showed.** A job sent one `DELETE WHERE` to each study under a ticket's id. All succeeded, and only the first deleted anything.

**Cause.** The digest by which such an update's retry is known lacked the dataset.

**Fix.** It has the dataset, so the second gets 409. A record of 0.4 does not say, and still matches at any.

**Test.** `the_same_update_at_another_dataset_is_no_retry` in `cli/tests/drafts/updates.rs`.

**Cost.** None.
