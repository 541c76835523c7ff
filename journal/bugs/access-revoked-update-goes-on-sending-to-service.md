# A revoked token's update went on sending to a service

**Found by** an independent test of 0.6, with `access-revoked-update-goes-on-sending-to-service`. After `admin revoke` an update still sent thousands of patients' codes to a `SERVICE`. Only its saving was refused.

**Cause.** Every change was left to finish, so that one that is saved is acknowledged.

**Fix.** Shutting a caller out cancels the evaluations of its request, also those that begin later. The request itself is not dropped, since that could hide a change that had been saved.

**Test.** `a_query_is_seen_and_cancelled_by_its_sender_or_an_administrator_and_ends_at_a_purge` revokes the sender of a stalled update.
