# An empty folder in a bucket stopped the night

**Found by** a review of 0.6. The message said to run the command again.

**Cause.** A folder's marker was known only by the objects below it, since the library drops the `/` of its key.

**Fix.** The bucket is asked for each empty object under the name without the `/`. One that is not there is a marker. That replaces the search among the other keys.

**Test.** `a_prefix_is_a_release_unless_its_listing_changes_meanwhile`.
