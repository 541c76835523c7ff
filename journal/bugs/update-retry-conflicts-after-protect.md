# The retry of a deletion got 409 once a graph had been protected

**Found by** an independent test of updates.

**How it showed.** A `DELETE DATA` was acknowledged. After `admin protect` of any graph, or its removal, the retry was refused as other content.

**Cause.** While a graph is protected, a deletion is saved like an update that reads, and is known by its text. Otherwise it is known by its rows. The retry went by the guards of its own time.

**Fix.** It is compared in the way that the first try was recorded.

**Cost.** Such an update with an id of its own looks that id up once more.

**Test.** `a_deletion_is_a_retry_whatever_has_been_protected_since` in `cli/tests/drafts/updates.rs`.
