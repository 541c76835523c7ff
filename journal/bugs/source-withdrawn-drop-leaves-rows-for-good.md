# A withdrawn `DROP` left rows for good

**Found by** a review of 0.6.

**How it showed.** No later release took them away.

**Cause.** The graph went back to a release before the head, which no comparison read.

**Fix.** That withdrawal is refused. See [parents of releases](../parents-of-releases.md).

**Test.** `whole_requests_mean_what_the_specification_says` in `cli/tests/drafts/model/requests.rs`.
