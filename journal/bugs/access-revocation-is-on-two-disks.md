# A revocation was acknowledged on two disks

**Found by** the review of 0.4. **Shown by** `access-revocation-is-on-two-disks`: two old disks let the token in again.

**Cause.** Settings were confirmed on most of the machines that were up.

**Fix.** Guards are confirmed as batches are. With too few machines they take effect, and the answer is a 503 that says so.

**Test.** `a_revocation_on_two_disks_is_in_force_but_not_acknowledged`.

**Cost.** Those commands fail while one of three machines is down.
