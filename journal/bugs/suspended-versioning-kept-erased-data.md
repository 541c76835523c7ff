# A bucket whose versioning was suspended kept erased data

**Found by** an independent test against MinIO. `erase` said "erased", and the literal could be read by its version. With `AWS_ALLOW_INVALID_CERTIFICATES`, the purge never ended.

**Causes.** [The first mend](archive-versioned-bucket-keeps-erased-data.md) guessed: a new object without a version meant that the bucket had no old ones. And it built an HTTP client of its own, without the store's options.

| how to know that there are no old versions | |
|---|---|
| A new object has no version | The bug. |
| Deleting a probe leaves no marker | Needs no new right, but is another guess: MinIO can exempt a prefix from versioning. Not built. |
| **The bucket's list of versions; if that is refused, its versioning has never been on** | Chosen. A server that has neither request (404, 405 or 501) has no versions. |

**Fix.** The requests go through the store's own client, which a connector hands over, so there is no list of options to keep up. Only `AWS_SKIP_SIGNATURE` needed code. After deleting, the list is read again.
`backup --keep` does the same once the cluster has had a purge. Before that it leaves old versions alone, since an operator may keep them against a mistaken deletion.

The catalog's note that the archive is erased has a new name. So each archive is erased once more after the upgrade, which removes what 0.4 and 0.5 left.

**Test.** `a_purge_and_then_keep_delete_the_old_versions_of_the_backups_objects_and_of_no_others`. moto treats a suspended bucket as one without versions, and answers 500 when one is deleted.
So the test hides the header as MinIO does. The real state and the certificates were tried against MinIO. No real S3 was tried, nor an unsigned bucket.

**Cost.** On S3, a bucket without versioning now needs one of two more rights before a purge ends.
