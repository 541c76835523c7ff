# A crash during `init` left nodes that could not be initialised

**Showed as** `consensus-crash-in-init`. A disk without room for a log did the same.

**Cause.** A founder noted its cluster before it stored the first log. Without any log the cluster could not go on, and `init` took the note as proof that it exists.

**Fix.** The log is stored first, then the identity, and only then does the instance act. If no log was stored, `init` can be repeated. If one was, the nodes found the cluster on it by themselves, and `init` says that it exists.

**Test.** `init_can_be_repeated_after_a_crash_before_the_first_log_was_stored` (storage).

**Cost.** None. Directories that 0.2 has left in that state hold nothing, and must still be emptied, as the runbook says. That is no bug of this release: they look like those of a cluster that has lost its logs, on which `init` must refuse.
