# The cache ignored an object's size and time

**Found by** a review of 0.6. On a gateway that gives all files one ETag, the first night was used for ever.

**Cause.** Only the ETag was compared.

**Fix.** The listed size and time count too.

**Test.** `an_object_with_its_old_etag_is_fetched_if_its_listing_has_changed`.
