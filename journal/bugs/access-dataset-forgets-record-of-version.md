# A dataset's record of a version was a 410

**Found by** the review of 0.4. **Shown by** `access-dataset-forgets-record-of-version`: its readers could not look up the date of a version that they had
cited.

**Cause.** The size and the rules came from the closure.

**Fix.** The record is given without those two once the closure is gone.

**Test.** `a_dataset_tells_its_rules_and_keeps_the_dates_of_its_versions`.
