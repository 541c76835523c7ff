# A MINUS on a language tag removed too much

**Found by** a review of 0.6. An update deleted a label that it should have kept.

**Cause.** To ignore the case of a tag, the query was rewritten: a `MINUS` got a `NOT EXISTS` too, whose pattern sees the left row.

**Fix.** [Joins compare terms again](../language-tags.md#joins-compare-terms-again-07).

**Test.** `answers_about_language_tags_are_those_of_the_plain_graph`.
