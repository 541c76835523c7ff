# An Undo that waited for a run was published over a later edit (not mended)

**Found by** an independent test of the console, with `client-console-undo-during-run-passes-later-edit`. A donor ended with two blood groups.

**Cause.** The console asked once whether the triples had changed, and its draft could then wait for a whole run.

**An attempt, undone.** In 370256c44 a publication was refused if it withdrew a patch whose triples had changed since the draft began. The random histories of drafts showed that this refuses sound drafts.
The console should ask for that check itself. `If-Match` would close the gap too, but among 400 curators it would hardly ever hold.
