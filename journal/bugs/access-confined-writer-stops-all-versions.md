# One dataset's failed run stopped all versions

**Found by** the review of 0.4. **Shown by** `access-confined-writer-stops-all-versions`: one triple of a confined writer made its dataset's rule fail, and
nobody's changes were published.

**Cause.** A dataset's run ended the live run with it.

**Fix.** The version is published without that dataset. See [when a closure cannot be made](../failed-datasets.md).

**Test.** `a_dataset_whose_run_fails_holds_up_nothing_and_is_unreadable_until_it_is_mended`.

**Cost.** The dataset answers 503 until it is mended, where it used to serve its last closure. `tessera run` warns, and exits with 0.
