# An export was missing from the audit log

**Found by** the review of 0.4. **Shown by** `access-export-missing-from-audit-log`: its node was stopped while the client read.

**Cause.** The only line was written at the end.

**Fix.** A streamed answer also has a line before its first byte.

**Test.** `an_export_is_logged_when_it_begins_and_ends_with_its_token`.
