# A SERVICE beside a language tag was sent no values

**Found by** a review of 0.6. The endpoint was asked for all its labels.

**Cause.** To ignore the case of a tag, the query was rewritten: the service went into a subquery, which is passed no values.

**Fix.** [Joins compare terms again](../language-tags.md#joins-compare-terms-again-07).

**Test.** `a_service_is_sent_all_but_a_language_tag`.
