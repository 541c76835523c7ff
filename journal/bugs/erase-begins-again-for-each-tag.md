# An erasure began again for each deleted tag

**Found by** a review of 0.6.

**How it showed.** The person stayed for as long as tags were replaced.

**Cause.** A version that had lost its tag ended the attempt.

**Fix.** It is passed over, and no longer counts as redacted. Only a new tag makes the erasure begin again, and that comes after the deletion.

**Test.** `an_erasure_goes_on_if_a_tag_is_deleted_meanwhile` in `cli/tests/runs/erase_tags.rs`.
