# Repeats after a restore

**The problem.** The manual told clients to repeat their uploads after a restore, and said that too many do no harm. But a release without an id becomes the head whenever it comes. So a repeat undid later patches, ended corrections, or brought back a withdrawn release.
The review held that this cannot be mended: a repeat is the same command as a return to an old file.

**What is true of that.** The command cannot be told apart, so no rule can both ignore the one and obey the other. It can be refused, though, and only where the doubt is.

**Options.**

| option | why not |
|---|---|
| Change only the advice | The loss stays, under default settings. |
| Refuse every return to an old file | A source that alternates between two states would fail for ever, with no restore in sight. |
| Pass over the file, and exit with 0 | A return on purpose would be lost in silence. |
| Refuse for some hours after a restore | Nothing says when a client repeats. |
| Mark restored batches in each listing | The lists of a cluster and its restored copy would differ. |

**What was chosen.** No write gets in during a restore, so its first version has just what it restored, and the status names that version. `ingest` refuses to apply anew a file whose last batch is in it.
Repeats come in order, so once a source has a release from after the restore, they are past the backup's end, and the refusal ends. It stays for a withdrawn file. A new `--id` asks for the file, and keeps the corrections, which `--again` would not.

**A wrong first try** let in a repeated patch that changes no row. It became the head, which ended the refusals too soon.

**A wrong advice.** The error first told all who repeat to go on, which [lost a return that the backup lacked](bugs/restore-refuses-lost-return-and-advises-skipping-it.md). It now says where the restore ends.

**What it costs.** One request for the status when a saved file is sent anew. A return to an old file just after a restore is refused once.

**What is left.** An unchanged release without an id leaves no record. If its file has another name or other bytes than the head's, its repeat is new to the cluster. The manual says so.
