# A late try brought a discarded change into the next draft

**Found by** the review of 0.4.

**How it showed.** `client-late-try-brings-back-discarded-change`: a proxy delivered the first try of an update after its draft had been discarded and begun anew.

**Cause.** A batch's id makes a retry harmless, but a discarded draft's ids are forgotten.

**Fix.** A command sends one random number with all its tries, and the catalog remembers the last 20,000 of discarded drafts. Ids could not serve: a file has the same id in the next draft, and a withdrawal has none. A turn would make an upload start again at each change of leader.

**Test.** `a_late_try_of_a_discarded_change_joins_no_later_draft` in `cli/tests/drafts/updates.rs`.

**Cost.** A header, and a field each in a draft and in the catalog. An `ingest` whose draft is discarded under it now fails, and does not begin a draft with its remaining files.
