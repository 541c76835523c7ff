# A confined token's id clashed with another's replacement

**Found by** the review of 0.4. **Shown by** `access-confined-id-clashes-with-replacement`: its first batch got 200 with nothing saved, or 409.

**Cause.** A write fell back to any batch that the caller knows, as a look-up does.

**Fix.** A write falls back only to a batch that the same holder has sent.

**Test.** `a_holder_keeps_its_own_ids_beside_replacements_and_under_other_rights`.
