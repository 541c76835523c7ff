# A repeated erasure did not make a new alias final

**Found by** a review of 0.6.

**How it showed.** The person came back once the index dropped them.

**Cause.** The alias was in no chunk, so the erasure could not name it, and the lesson ended with its head.

**Fix.** The release is refused until the alias is erased by name. See [whose a node is](../whose-a-node-is.md).

**Test.** `no_answer_takes_an_iri_that_is_said_to_be_the_person_or_has_their_key` in `cli/tests/runs/erase_unsettled.rs`. The script was adapted to allow the refusal, with the same check.
