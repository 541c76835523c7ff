# An interrupted erasure kept its claim on a record

**Found by** an independent test of the fixes of erasure, minutes after [the lists began to wait](erase-refuses-release-between-its-requests.md).

**How it showed.** `erase` of Ben was killed before its block. That night the ward gave his visit to Ann. The repeated command purged her visit, or with `--unclear keep` had every later night refused.

**Cause.** A list that waits keeps nothing out, so its records can change hands. Yet the next search took them for the person's, and the block brought them into force whatever that search had decided.

**Fix.** A search ignores such lists, and `erase` and `admin block` drop them first. So an erasure that ends before its block has left nothing that counts.

**Cost.** One more request. A record whose link every kept version loses between the two tries is no longer found, as it would not be without the first try.

**Test.** `a_release_between_two_requests_of_an_erasure_passes`. Its second half had demanded that the old list count, and now demands the opposite.
