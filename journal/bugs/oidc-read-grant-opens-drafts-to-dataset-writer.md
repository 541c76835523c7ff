# Two grants together opened drafts that neither did

**Found by** an independent test of 0.6, with `oidc-read-grant-opens-drafts-to-dataset-writer`. A user whose one group read everything, and whose other wrote to a dataset, read the night's draft and changed a protected graph.

**Cause.** The role and the datasets were each summed over all grants, and tested apart.

**Fix.** The rights in drafts are summed only over the grants that open drafts, and a request to a draft has those alone. A flag for "may use drafts" would not do: a grant for some other graphs would then have opened the dataset's protected ones.

**Test.** `a_grant_to_read_opens_no_drafts_to_the_writer_of_a_dataset`.
