# A date before the first version answered from an empty one

**How it showed.** `--at 2020-01-01T00:00:00Z` on a cluster made later said, with status 200, that nobody had consented.

**Cause.** The search for the last version by that time fell back on version 0, which was never published.

**Fix.** That is a 404, on every route that takes `at`. `--version 0` still names the empty start.

**Test.** The case of 1999 in `cli/tests/drafts/tags.rs`, which had expected version 0.
