# An erased person returned by a key that was newer than the erasure

**Found by** an independent test of [the new filter](../whose-a-node-is.md).

**How it showed.** A dump gave the person and a new IRI the same new health number, and the new IRI was published.

**Cause.** The filter knew only the values that `erase` had recorded.

**Fix, in part.** An erasure also records that the property identifies. An IRI that has the value which the release gives the person, there or in the cluster, refuses the release.
The value is not blocked from then on: a mistyped number would take another patient's blank node unasked. So it stays an [open bug](../../docs/known-issues.md#erasing) for a later release of another source.

**Test.** `no_answer_takes_an_iri_that_is_said_to_be_the_person_or_has_their_key` in `cli/tests/runs/erase_unsettled.rs`.
