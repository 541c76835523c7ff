# `erase` left a literal that spelt the person's IRI

**Found by** the review of 0.4. It was one of the known limits of erasing.

**Cause.** Only the term itself and its aliases were looked for.

**Fix.** A string or `xsd:anyURI` with that whole text counts as an alias. [The other limits](../limits-of-erasing-and-confinement.md) stay.

**Test.** `a_literal_that_spells_the_iri_goes_too`.
