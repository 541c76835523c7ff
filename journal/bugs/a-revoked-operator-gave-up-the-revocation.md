# A revoked token gave up the history that had revoked it

**Found** by an independent test of backups. Old disks at new addresses said that they lacked a revocation, and [asked whether they were a copy](a-copy-was-stopped-by-the-archive.md).
The revoked token answered with `admin archive --off`, and could then export everything. Under the alarm it could likewise have said `restore --accept-data-loss`.

**Cause.** Tokens were judged only by the catalog's own settings, even where it knew of later ones.

**Fix.** A token is also judged by the revocations and grants that are reported as lost, or that an awaited archive has (`Catalog::known_values`). Of two grants the lower role counts.
What the archive has is known only once it has been read. Until then, or if it cannot be, nothing can tell an old disk of the revocation.

**Test.** `clones::a_revoked_operator_does_not_decide_about_the_history_that_has_revoked_it`. Grants have none.

**Cost.** None.
