# A draft published a mixture of releases

**Found by** a review of 0.6.

**How it showed.** The graph had rows of no delivery.

**Cause.** A difference was taken from a chain with a live release in it.

**Fix.** On such a chain a dump is saved whole, and a patch is refused. See [parents of releases](../parents-of-releases.md).

**Test.** `cli/tests/drafts/parents.rs`.
