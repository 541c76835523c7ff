# A join on a language tag was a cross product

**Found by** a review of 0.6. 100,000 labels and 7,000 codes got 422, where 0.5 took 0.1 s.

**Cause.** To ignore the case of a tag, the query was rewritten: one side got another variable, so the two shared none.

**Fix.** [Joins compare terms again](../language-tags.md#joins-compare-terms-again-07).

**Test.** `a_join_on_a_tag_has_the_plan_of_any_other`.
