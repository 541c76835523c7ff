# `erase` missed a dataset's own rules

**Found by** the review of 0.4. **Shown by** `erase-misses-rules-of-dataset`: it said "erased", and the dataset still had the person.

**Cause.** The list of records lacked them.

**Fix.** It now has those, the rules that a draft has replaced, datasets' patterns and the names of all settings.

**Test.** `a_canary_in_any_other_place_is_named`.
