# A failed rename left a copy of the catalog that no purge found

**Found by** a review of 0.6. It still named an erased person.

**Cause.** The draft was deleted if its write failed, but not if its rename did.

**Fix.** It is deleted then too.

**Test.** `a_file_that_cannot_get_its_name_is_not_left_under_another`.
