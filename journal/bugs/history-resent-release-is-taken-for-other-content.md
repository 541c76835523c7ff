# A lost release that was sent again was taken for other content

**Found by** a review of 0.6.

**How it showed.** The restore went on only with `--accept-data-loss`, which withdrew the later lost releases.

**Cause.** The hash of a compared release has a random key, so two uploads of one file differ.

**Fix.** If both have one derived id and one parent, the backup's record and chunks take the place of the cluster's. To keep the cluster's would be cheaper, but a comparison may keep another of two equal blank structures, and the next difference names it by its label.
It still asks if the id is the sender's own, which proves nothing about the rows, or if a later write reaches those graphs.

**Test.** `a_lost_release_whose_file_was_sent_again_counts_where_it_was_first_sent` in `cli/tests/drafts/forked_sources.rs`.
