# An erased person returned under a new IRI with the same health number

**Found by** a review of 0.6.

**How it showed.** No release reported it, and a repeated erasure said "erased".

**Cause.** Only blank aliases had keys.

**Fix.** An erasure records the person's values of inverse functional properties, and an IRI that has one refuses the release. See [whose a node is](../whose-a-node-is.md).

**Test.** `no_answer_takes_an_iri_that_is_said_to_be_the_person_or_has_their_key` in `cli/tests/runs/erase_unsettled.rs`. The script was adapted to allow the refusal, with the same check.
