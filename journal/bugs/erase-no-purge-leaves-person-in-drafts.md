# Open drafts still showed a deleted person

**Found by** an independent test of the fixes to guards and erasure. **Shown by** `erase-no-purge-leaves-person-in-drafts`: that was so after `erase
--no-purge`. No release had this.

**Cause.** Drafts no longer got a copy of the live patch, and kept their old base.

**Fix.** Each is run on the new version, and searched again.

**Test.** `a_draft_loses_only_what_it_brings_itself`.

**Cost.** A second run of each draft.
