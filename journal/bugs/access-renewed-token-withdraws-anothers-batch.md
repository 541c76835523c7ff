# A renewed token withdrew another's batch

**Found by** the review of 0.4. **Shown by** `access-renewed-token-withdraws-anothers-batch`: without `--dataset`, the same name lost its ids.

**Cause.** The holder's ending was looked for only while the token had datasets.

**Fix.** It is looked for first, whatever the rights.

**Test.** `a_holder_keeps_its_own_ids_beside_replacements_and_under_other_rights`.

**Cost.** One more read of the catalog for each request of a named token that names a batch.
