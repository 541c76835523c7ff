# An Undo that waited for a run was published over a later edit

**Found by** an independent test of the console, with `client-console-undo-during-run-passes-later-edit`. A donor ended with two blood groups.

**Cause.** The console asked once whether the triples had changed, and its draft could then wait for a whole run.

**Fix.** It asks after its draft has begun. A publication is refused if it withdraws a patch whose triples have changed since then. `If-Match` would have closed the gap too, but among 400 curators it would hardly ever hold.
A token that is confined to datasets has no drafts, so for it a gap of one request remains.

**Test.** `undo_leaves_alone_an_edit_that_comes_while_it_waits` in a browser, not run on the old code.
