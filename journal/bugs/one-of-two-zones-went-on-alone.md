# One of two zones acknowledged writes alone

**Found** by an independent test of the operator's tools, with `zones-two-zones-lose-acknowledged-writes`. The link failed some seconds before the larger zone did, and its last batches and version were lost.

**Cause.** A second zone was asked for only while one was up, and history files were counted by machines. With three zones any quorum spans two, but with two it need not.

**Fix.** With exactly two zones, a change is confirmed in both, and while one has no node up, writes are refused and live runs wait. The larger zone cannot tell a failure of the other from a cut, so it cannot both go on and be safe.
To wait only for `--gone-after` was rejected: that is 15 s. An operator ends the wait by draining the zone. A zone of one machine is not waited for, since any one machine may fail.

**Test.** `cli/tests/storage/two_zones.rs`.

**Cost.** Availability: an outage of the smaller of two zones now stops writes and runs. Clusters with no zones, or three or more, are not affected.
