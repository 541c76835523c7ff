# A draft's rules undid later live rules

**Found by** the review of 0.4.

**How it showed.** `drafts-rules-undo-later-live-rules`: `consistency` was added live, and was gone after the publication.

**Cause.** A draft holds the whole list of rules, and not what it was meant to replace.

**Fix.** The draft notes the live rules whenever its own are set. If they have changed, publishing is a 409 until the draft's are set again. A backup does not hold that note, so a restored draft is not checked.

**Test.** `a_change_of_the_live_rules_is_neither_undone_nor_overlooked` in `cli/tests/drafts/updates.rs`.

**Cost.** One more field of a draft.
