# Under `--infer`, a shape that named an alias matched nothing

**Found by** an independent test of the gate, as a lead, and with `drafts-gate-refuses-old-violation-of-former-alias`.

**How it showed.** Once `:Donor owl:sameAs :Client` was loaded, `sh:targetClass :Donor` had no focus nodes. The data conformed, and the gate let any violation through. The manual told authors to use canonical names, but any delivery can change those.
A `sh:targetNode` that was an alias had no facts, and so failed or passed for no reason. A draft that parted it from its clique was refused for an old violation.

**Cause.** The shapes' terms were looked up in the canonical form, where an alias has only its `owl:sameAs`.

**Fix.** A term of the shapes stands for its clique. The IRIs in a `sh:sparql` and in the parameters of a component are replaced by their canonical names before each evaluation, except where they count as text or as a datatype.
They are now among the shapes' constants, so a change to their cliques has everything validated again.
The gate no longer renames a result's path and parameters to compare it with an old one. They come from the shapes, and are the same in both.

**Tests.** `in_the_canonical_form_a_shape_may_use_any_name_of_a_thing`, `a_shape_holds_whichever_names_its_terms_gain_or_lose`, and `the_old_violation_of_a_target_that_is_an_alias_stops_no_draft`.

**Cost.** One look-up of names for each query and page of focus nodes. Data that conformed only because of this no longer does. An IRI with a lesser name is still missed as text or as a datatype if a query first binds it, or the datatype, to a variable.

**A test of this fix** found that a parameter was renamed even in `STR($ns)`, so the gate let a violation through. Such uses now get the IRI as it is written.
It also found an old violation refused, if a draft gives a lesser name to a target that the data did not have (`drafts-gate-refuses-old-violation-of-unused-term`). That is open, and was not tried.
The expected failure of what is left is `shapes-query-misses-alias-as-text`. 0.4 gets that case right, but missed every alias in a shape, which is worse.
