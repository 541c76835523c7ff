# An Undo that waited for a run was published over a later edit

**Found by** an independent test of the console, with `client-console-undo-during-run-passes-later-edit`. A donor ended with two blood groups.

**Cause.** The console asked once whether the triples had changed, and its draft could then wait for a whole run. A token that is confined to datasets had the same gap, if a shorter one, between its question and its withdrawal.

**What lost.**
- In 370256c44 every publication was refused if it withdrew a patch whose triples had changed since the draft began. The random histories of drafts showed that this refuses sound drafts.
- `If-Match` would close the gap, but among 400 curators it would hardly ever hold.
- An update in the draft that reads the subject would do for the editor. But Undo also follows any update of the query page, whose subjects the console does not know, and it would leave a batch that changes nothing.

**Fix.** The console sends its own condition, `unless-undone`. A publication checks it in each try, on the catalog that it publishes onto. A live withdrawal checks it, and the catalog refuses that if a batch has come since, as it does for a replacement with `since`.
Both use the comparison that guards repeated files, and each try reads only the batches that are new.

**Tests.** `an_edit_is_withdrawn_only_while_nobody_has_built_on_it`, and `undo_leaves_alone_an_edit_that_comes_while_it_waits` in a browser.

**Cost.** One parameter, and one field of the command `Withdraw`. If the later batches have over 20 million triples, the Undo is refused unread.
