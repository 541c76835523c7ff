# A sound publication got the refusal of an earlier one

**Found by** a reading of the fixes to drafts, and then by an independent test of drafts.

**How it showed.** `draft publish` was cut off, and the live data was mended. The next `draft publish` got the 409 that the first had missed.

**Cause.** A node keeps a refusal that nobody has heard, [for a request that a proxy has cut off](drafts-night-behind-proxy-is-never-published.md). It gave that to any like request.

**Fix.** It is given only to a try of the same command, or if the live data, the guards and the failed runs are still the same. Any other request begins a publication of its own.

**Test.** `a_refusal_that_nobody_has_heard_is_not_given_to_a_later_command` in `cli/tests/drafts/live_writes.rs`.
