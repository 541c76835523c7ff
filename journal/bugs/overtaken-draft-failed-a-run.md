# A draft that was overtaken failed other clients' run

**How it showed.** In the check of the promises, twice in 55 faults, the run that makes the datasets of a draft ended as `failed`. `POST /runs` had given one of the two to an ordinary client.

**Cause.** A fault had left the draft's closure short of copies, so the publication had to be tried again. The run's failure was the signal for that.

**Options.** To give `POST /runs` a run of its own would still leave a failed run in the status and the metrics. To keep the run open until the copies are back would keep the log sealed as long.
`cancelled` makes `tessera run` fail just the same.

**Fix.** The log is sealed while a draft waits, so the latest version has every live change. The run ends as one with nothing to do: `published`, with that version, and with the reason in `no_changes_because`.
The publisher sees that the version is still the draft's base, and tries again.

**Test.** `a_draft_stays_a_draft_until_its_datasets_are_ready`, in which a late change overtakes the draft.
