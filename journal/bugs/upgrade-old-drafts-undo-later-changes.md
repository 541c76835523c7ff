# Drafts of 0.4 undid later live changes

**Found by** an independent test of the upgrade.

**How it showed.** A draft that 0.4 had left was published without a 409. Its `DROP` deleted later edits, its empty file emptied a graph that had been filled since, and its rules undid later ones.

**Cause.** Those checks need records that 0.4 did not keep, and a missing record passed.

**Fix.** Such a change is taken to have seen the last version that was published before its draft began. The draft's base will not do, since that moves.
A file of 0.4 must leave a tenth only if its graph has changed since then, as it may have been forced.

Another test found the reverse: an update of 0.4 that makes blank nodes was refused though nothing had changed. The rebuild gave its solutions another order, and so its nodes other labels.
Its rows are now compared as structures, without those labels.

**Cost.** A live edit between the draft's first change and its `DROP` refuses it too.

**Test.** `its_drafts_undo_no_later_live_change` in `cli/tests/backup/fourth_release.rs`, also after a restore.
