# A patient stayed blocked after a wrong merge was corrected

**Found by** a review of 0.6.

**How it showed.** Every later dump lost him.

**Cause.** A new alias was believed, and taken back only by a patch of one shape.

**Fix.** A release with a new alias is refused, so he is never blocked. See [whose a node is](../whose-a-node-is.md).

**Test.** `no_answer_takes_an_iri_that_is_said_to_be_the_person_or_has_their_key` in `cli/tests/runs/erase_unsettled.rs`. The script was adapted to allow the refusal, with the same check.
