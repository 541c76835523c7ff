# A cancelled update was saved

**Shown by** `query-cancelled-update-is-saved`. **Cause:** an update stayed on the list after its sandbox had ended, and nothing looked at a cancellation any more.

**Fix.** `Listed::finish` takes it off the list and then looks, before the end of its chunks is sent. A later cancellation gets 404.

**Test.** `an_update_that_is_cancelled_at_its_very_end_saves_nothing`.
