# Gaps in the audit log

**Shown by** `security-audit-log-gaps`. **Cause:** the names of parameters were compared before they were decoded, and a request to `/sparql` counted
as an update only once it had passed the checks of its form.

**Fix.** Names are decoded first. A request is an update as soon as its media type, its URL or its form says so.

**Test.** `no_spelling_and_no_refusal_keeps_a_request_out_of_the_audit_log`.
