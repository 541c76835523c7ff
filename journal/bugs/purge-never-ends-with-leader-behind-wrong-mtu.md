# A purge never ended beside a node that lost large packets

**Found by** a review of 0.6. The cleaning failed every 30 s, and no version was published.

**Cause.** The probe for cuts was one small packet, and nothing remembered which node had failed.

**Fix.** The probe fills a large packet each way, and a step begins again without the nodes that have failed it. See [shared-steps.md](../shared-steps.md).

**Test.** `a_tag_is_cleaned_without_the_holder_that_has_no_inodes` shows the second. No test in the repository drops large packets during a purge.
