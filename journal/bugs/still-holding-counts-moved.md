# `still_holding` counted triples that the request had inserted again

**How it showed.** `input-still-holding-counts-moved`: a `MOVE` over an earlier release reported every unchanged triple.

**Cause.** Clearing a graph and filling it again leaves no quad for a triple that it had already, so the insertion was not seen.

**Fix.** The node reads from the batch which graphs it refilled. What those hold after it counts as inserted.

**Tests.** Three rows of `an_answer_says_what_came_what_went_and_what_still_holds` in `cli/tests/sparql/updates.rs`.

**Cost.** An update that deletes has its chunks read once more. A request between nodes has one more field.
