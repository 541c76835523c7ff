# `erase` failed if a draft was published meanwhile

**Found by** an independent test of the operator's tools. The command ended with a 404, and had erased nothing. With many curators that could happen at every try.

**Cause.** It listed the drafts, and then searched each.

**Fix.** If a draft has gone, the search begins again. The drafts are now listed before the latest version is searched, so none goes live unseen in between.

**Test.** `a_draft_that_is_published_during_the_search_is_erased_from_too`.

**Cost.** None otherwise.
