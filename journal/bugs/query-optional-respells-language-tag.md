# An OPTIONAL respelt a language tag

**Found by** a review of 0.6. Three labels in one language were counted as two groups.

**Cause.** To ignore the case of a tag, the query was rewritten: extended rows took the data's spelling, and the others kept the stored one.

**Fix.** [Joins compare terms again](../language-tags.md#joins-compare-terms-again-07). Such a query is now refused.

**Test.** `a_tag_is_joined_with_lower_case_and_refused_beside_capitals`.
