# A night was published without a release that waited for parts

**Found by** a review of 0.6. A node lost a part, the repeated step ended with 0 as it "waits", and the draft was published with that source's old release.

**Cause.** A publication did not look at the parts on record, although they name their draft.

**Fix.** It gets 409 unless the draft has that release, or a later one of its source, or `--force` is given. A draft that ends forgets its parts, so the next of its name does not wait for them.

**Test.** `a_draft_is_not_published_while_its_release_waits_for_a_part` in `crates/cli/tests/drafts/staged.rs`.
