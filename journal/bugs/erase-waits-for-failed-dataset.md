# A failed dataset stopped every erasure (partly mended)

**Found by** an independent test of the fixes to guards and erasure. One triple of a confined writer made her dataset fail, and `erase` then refused everybody.

**Cause.** Only a dataset's closure tells the aliases that its own rules give.

**Fix.** A closure equates only terms that its graphs or rules have. So `erase` now goes on unless those have the person or a known alias.

It also goes on if the dataset can equate nothing that the closure of all graphs does not. The bound that serves updates (`query/influence`) tells that: it begins with the heads of the rules that only the dataset has, and sees whether they can lead to `owl:sameAs`.

**What remains** is `erase-waits-for-failed-dataset`, for those whom the dataset names, if its rules can lead there. A writer can bring that about with an axiom. To erase them anyway would delete the very triples from which an alias follows, so that nothing could find its records afterwards.

**Test.** `a_confined_writer_mends_her_dataset_and_others_are_erased_meanwhile`, whose dataset now has equality. It erases one whom the dataset names, and is refused under each of two such axioms.

**Cost.** One more look-up of the person's triples for each such dataset, and some of the schema.
