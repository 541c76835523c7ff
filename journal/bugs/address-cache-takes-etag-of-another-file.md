# The cache took another file's ETag

**Found by** a review of 0.6. After a redirect had moved on, the source kept its old release with status 0.

**Cause.** A cached file was known by the address that was asked for, and its ETag.

**Fix.** The record also has a digest of the user and of the address that answered. A redirect to a signed address, which differs each time, is therefore always fetched.

**Test.** `an_etag_stands_only_for_a_whole_file_at_one_address_that_has_not_changed_meanwhile`.
