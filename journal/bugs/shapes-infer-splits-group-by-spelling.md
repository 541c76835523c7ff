# A shape's groups told two names of one thing apart

**Found by** a review of 0.6. 6,000 mg of one drug conformed to a limit of 4,000.

**Cause.** The hidden variable for a spelling was a key of groups. `DISTINCT` and joins compared it too.

**Fix.** [Groups sample it, and joins never share it](../language-tags.md#joins-compare-terms-again-07).

**Test.** Three cases among those of aliases in `shacl/tests/suite/examples.rs`.
