# A revoked token's part was saved

**Found by** a review of 0.6. An honest sender completed a release with the rows of a token that had been revoked.

**Cause.** Only the last request's token was checked at the commit.

**Fix.** A staged file has the name of its token. It is not found once that is revoked, and the commit is guarded by the names of all files. A token that merely expires keeps its files, or parts could not wait for hours.

**Test.** `the_files_of_a_revoked_token_are_not_saved` in `crates/cli/tests/drafts/staged.rs`.
