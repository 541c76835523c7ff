# A scratch draft could be published

**Found by** the review of 0.4. **Shown by** `access-confined-writer-publishes-scratch-draft`: a dataset's closure became the next version, and all other graphs
vanished.

**Cause.** The routes under `/drafts` took any name, and the catalog published any draft.

**Fix.** Those routes go by `listed_draft`, and the catalog refuses to publish a scratch draft. The parameter `draft`, and the names of datasets, were checked
already.

**Test.** `nobody_can_name_the_scratch_draft_of_an_update`.
