# `erase` passed over a record that something links to

**Found by** an independent test of the fixes to guards and erasure. **Shown by** `erase-passes-over-nested-record`: of `:study :enrolment [ :person :ben ;
:name "Ben" ]` only the link went, with status 0.

**Cause.** A blank subject counted only if it was no triple's object.

**Fix.** Every such subject counts, but for the cell of a list. The link from elsewhere makes it unclear.

**Test.** `a_blank_node_that_may_be_somebody_else_is_the_operators_choice`.
