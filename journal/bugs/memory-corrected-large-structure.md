# A correction in a huge structure took the leader past its memory

**Found by** a review of 0.6.

**How it showed.** One deleted triple among five million that a blank node joins had the next night read them all into one node.

**Cause.** A watched structure was set aside whatever its size, though no such one ever pairs.

**Fix.** The search counts the rows first, and passes over those. See [what is noted for corrections](../notes-for-corrections.md).

**Test.** `a_structure_that_is_too_large_to_pair_is_not_found` in `crates/difference/src/search.rs`.
