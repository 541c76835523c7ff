# An old page of the console saved over somebody's change, and Stop did not stop an update

**Found by** the review of 0.4 as lead L12. An independent test of the clients showed the first, with `client-console-old-page-saves-over-change`: an amount was corrected to millilitres after its unit had become microlitres.

**Cause.** An edit is refused if its subject differs from what the page's version holds. Once that version was gone, the console took the latest in its place, and so compared it with itself. And an update's request had no abort signal.

**Fix.** Such an edit is refused, with the advice to load the page again. To note each subject's state as the page is made would cost a query for each row.
Stop closes the update's connection, and then asks for its batch. If that was saved already, the page offers Undo.

The lead's other two parts, a Save that waits and an expired token's banner, [were](console-lost-or-doubled-edits.md) [mended](client-console-expired-session-keeps-queries.md) before.

**Tests.** `a_page_whose_version_is_gone_saves_nothing` and `stop_stops_an_update`, in `cli/tests/web/outcomes.py`.
