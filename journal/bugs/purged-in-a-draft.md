# Sealing a batch that was purged in its draft made others final

**How it showed.** The promise check found it with no fault injected. A draft lived through a purge, and was then published. Once its batch was sealed, the live batches from between the purge and the publication
could no longer be withdrawn, and the status told of an unfinished purge.

**The cause.** A batch's mark of a purge had two states: with a version, or without one while the purge is unfinished. Drafts added a third, version 0, which `purged_in` hides. Sealing was written at the same time, and
took "marked, but `purged_in` is none" for unfinished. Each feature's own tests passed.

**The fix** asks for the missing version itself. The test is in `crates/cli/tests/drafts/keeping.rs`. An enum for the three states would have prevented it, but the field is stored.
