# A restore dropped settings in silence

**Found by** the review of 0.4.

**How it showed.**
- `backup-restore-lowers-copies`: the restored cluster had the default copies, and kept fewer versions and changes.
- `restore-lifts-revocations-in-silence`: nothing told the operator to repeat the revocations and blocks since the backup.

**Cause.** Those numbers were no standing settings. And the command warned only if versions were missing.

**Fix.** They are now (`catalog/options`), so the later of two values wins, and a lost one raises the alarm. A smaller cluster makes as many copies as it has machines.
No backup can have a later revocation, so the command always says to repeat those.

**Tests.** In `drafts/restores.rs`: `a_restore_keeps_copies_retention_and_empty_drafts`.

**Cost.** Release 0.4 refuses a backup that has such a setting.
