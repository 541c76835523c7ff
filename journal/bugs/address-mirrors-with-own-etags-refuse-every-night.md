# Mirrors with ETags of their own refused every night

**Found by** an independent test of the fixes. It came from [a fix](address-table-that-changes-is-mixed.md).

**Cause.** Another ETag counted as another content, and the second request was not tried again after a 503.

**Fix.** The content is compared then, and the request has the retries of a download.

**Test.** `an_etag_stands_only_for_a_whole_file_at_one_address_that_has_not_changed_meanwhile`.
