# A default language with capitals never joined

**Found by** a review of 0.6. `COALESCE(LANG(?x), "en-GB")` missed the tag, with status 200.

**Cause.** A constant counted as a tag, and two tags were joined unchecked.

**Fix.** [Joins compare terms again](../language-tags.md#joins-compare-terms-again-07). Each expression that binds a joined variable checks its value.

**Test.** `a_tag_is_joined_with_lower_case_and_refused_beside_capitals`.
