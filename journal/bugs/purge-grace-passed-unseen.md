# A follower's grace passed while it could not read, or was never given

**Found by** an independent test of [the fixed grace](purge-cuts-off-slower-of-two-pollers.md).

**How it showed.** A follower got 410, and kept the erased person, if the cluster was down for the 30 seconds. So did one whose first request came between the deletion and the purge.

**Cause.** The grace ran from the version's date, and whether there was one was settled at publication.

**Fix** (`catalog/followers`, `ingest/purge`). Any request for the latest changes earns that version a grace. The leader counts it off while the purge waits, a second at a time and only while the cluster answers.
The count is in the catalog, so changing leaders cannot hold a purge up. No date is read, so wrong clocks do not matter either.

**Tests.** `an_outage_takes_nothing_of_the_grace` and `a_purge_leaves_time_to_a_poller_whose_first_request_comes_after_the_version`.
`each_version_has_its_own_grace_once_there_are_followers` replaces a test which asserted that a later request earns nothing.

**Cost.** With followers, a purge now waits 30 seconds even if the latest version is old. One command for each of those seconds.
