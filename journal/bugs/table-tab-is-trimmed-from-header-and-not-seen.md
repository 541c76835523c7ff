# A tab beside the only mapped column went unseen

**Found by** a review of 0.6. The ids had their neighbours glued on.

**Cause.** Tabs were trimmed from names, so the header also matched under commas.

**Fix.** A name with a tab is not trimmed.

**Test.** `the_only_column_that_is_named_is_found_between_tabs`.
