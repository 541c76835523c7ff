# `owl-el` missed a range that only a chain reaches

With `t o u -> r` and `Item` as the range of `r`, a class below `t some (u some Parcel)` is below `r some Item`. The rules put ranges only into the successors that a restriction asks for, as ELK does, since OWL 2 EL demands that `u`
have that range too. RO does not keep to that, and nothing was listed as ignored. The random ontologies of the tests have ranges or chains, never both.

No complete mend exists: EL with unrestricted chains and ranges is undecidable. So there are two halves.

- **Derived.** For each context that a chain reaches, and the chain's property, there is one new context with the same superclasses and the property's ranges. The link by that property goes to it.
  Putting the range into the old context would be unsound, since others share it.
- **Listed.** Each pair of a chain and a range that the last property is not known to have: 69 in RO 2025-12-17, 1 in OBIB, none in SIO or PATO. The single steps still lead to the old context.

**What failed.** A new context must not be narrowed again. I first told old from new by `:linkedTo`, which I gave only to the old. But a reflexive property gives it to every context, and SIO had not ended after ten minutes and 11 GB,
while all the small cases passed. Old contexts are now known by being an IRI or made for a restriction, and a case has a reflexive property.

**Cost.** Rules cannot negate, so contexts are also made where the last property has the range already. An ontology with no range on a chain's property gets none. None of these five gained a triple.

| derivations | before | after |
|---|--:|--:|
| RO 2025-12-17 | 21,830 | 23,761 |
| OBIB 2023-04-05 | 347,509 | 347,560 |
| RO with GO-CAM models | 38,472 | 40,403 |
| the tutorial's extract of GO | 82,440 | 87,290 |
| SIO | 552,589 | 880,568 |

A cluster stores the text of its rules, and [renews it](../renewing-built-in-rules.md) before its next run. So the edition of the reasoning did not go up: the same text gives the same closure.
