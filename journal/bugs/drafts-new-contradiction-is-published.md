# A new contradiction hid among 400,000 old ones

**Found by** the review of 0.4.

**How it showed.** `drafts-new-contradiction-is-published`: a draft that mended one and brought one was published.

**Cause.** Only the first 50,000 of a rule were compared, and then the totals.

**Fix.** All are compared, a page at a time. See [What the gate takes for new](../what-is-new.md).

**Test.** `a_new_contradiction_is_found_among_any_number_of_old_ones` in `cli/tests/drafts/gate.rs`.

**Cost.** After a rebuild, the report and the gate look up every contradiction in the earlier version, if that had any.
