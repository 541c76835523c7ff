# Shapes that joined a tag with "en-GB" stopped every draft

**Found by** an independent test of our own fix for joins on `LANG()`. One record with the language `"en-GB"` made `draft publish` of sound data fail with 400. 0.6 had checked it rightly.

**Cause.** That fix compared terms exactly, and refused a join with a tag once the data had capitals.

**Fix.** [With capitals, the join is on a key in lower case](../language-tags.md#with-capitals-a-key-in-lower-case).

**Tests.** `a_tag_is_joined_in_any_case_or_else_refused`, `a_value_that_is_joined_with_a_tag_keeps_its_spelling`, and `capitals_in_the_data_change_no_join_with_a_language_tag`, which draws its queries.
