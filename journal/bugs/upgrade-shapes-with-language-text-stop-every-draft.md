# Standing shapes with text made from a tag stopped every draft

**Found by** a review of 0.6. After the upgrade from 0.5 they no longer compiled.

**Cause.** Such text was refused at compile time, whatever the data.

**Fix.** [Joins compare terms again](../language-tags.md#joins-compare-terms-again-07). It is refused only if it meets capitals.

**Test.** `other_text_with_a_tag_meets_capitals_only_once_the_tag_has_a_case`.
