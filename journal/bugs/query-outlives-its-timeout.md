# A query outlived its timeout

**Shown by** `query-outlives-its-timeout`. **Cause:** a call to the owners knew only its own limit of 10 s or 30 s.

**Fix.** A query or a task gives its `Replicas` its deadline, and no call waits beyond that.

**Test.** `a_query_waits_for_stalled_owners_no_longer_than_its_timeout`.
