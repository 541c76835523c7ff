# A shortage of descriptors was called damage

**Found by** the review of 0.4: `descriptors-shortage-is-called-damage`.

**How it showed.** A node at its limit of open files reported its identity as damaged, and the runbook had its disk replaced.

**Cause.** The scrubs of the identity, the logs and the history file took any failure to read for damage.

**Fix.** They pass over the errors that say nothing of a file, by the list that chunks and segments already used. Beside it, an earlier log that had never reached the disk counted as stored if its folder could not be listed. It no longer does.

**Test.** `a_lack_of_descriptors_is_not_taken_for_damage`.
