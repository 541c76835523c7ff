# A download that changed meanwhile was released as a mixture

**Found by** a review of 0.6. It had the rows of two nights.

**Cause.** Folders and buckets were listed again, but web servers were not asked again.

**Fix.** After all downloads, each file that has an ETag is asked for once more. If the ETag is another, the content is compared. One without ETags cannot be checked: `Last-Modified` is the time of the request on many that generate their files.

**Test.** `an_etag_stands_only_for_a_whole_file_at_one_address_that_has_not_changed_meanwhile`.
