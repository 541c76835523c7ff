# A resend brought back deleted blank nodes

**Found by** a review of 0.6.

**How it showed.** A release of 0.5 was refilled with other labels, so a later difference deleted nothing.

**Cause.** Only patches and updates were searched for the old labels.

**Fix.** Differences are searched too, and the resend gets 410.

**Test.** `a_resend_gives_no_other_labels_to_the_base_of_a_difference` in `cli/tests/backup/folds.rs`.
