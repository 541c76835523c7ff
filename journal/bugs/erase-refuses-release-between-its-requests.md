# A release that raced an erasure was refused

**Found by** the fault scenario `nights`, in 2 of 24 runs.

**How it showed.** The laboratory's release got 409: a visit "is blocked with that term, and now somebody else's path leads to it". That somebody was the patient who was being erased.

**Cause.** `erase` puts the records and keys into the filter first, so that a repeated one has them, and the person in a later request. In between, the filter had a record and not its owner, whose link looked like a stranger's.
After a crash at that point, every night would have been refused until the command was repeated.

**Fix.** Those lists now *wait*: they hold only while their owner is blocked, as the lists of releases already did. So the request that blocks the person brings all of them into force at once.

| not chosen | why |
|---|---|
| Block the person first | A release in between is refused for the nodes that `--unclear erase` is about to take, and a crash loses the links. |
| One request | A wave of 10,000 people does not fit one. |
| Do not doubt a record whose owner is not blocked | The person's key and shared blank nodes would still refuse the release. |

Records that somebody shares now go in before the others, since for a moment they were blocked and not yet settled.

That fix had [a bug of its own](erase-interrupted-leaves-claim-on-anothers-record.md).

**Test.** `a_release_between_two_requests_of_an_erasure_passes` in `cli/tests/runs/erase_unsettled.rs`, and `records_wait_for_their_owner_whichever_key_each_has_drawn` in `ingest/src/filter/changes.rs`.
