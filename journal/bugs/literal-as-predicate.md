# A literal in a predicate's place was taken for a helper relation

**Shown by** `engine-literal-as-predicate`: unrelated things became `owl:sameAs`.

**Cause.** As predicates, the ids of literals stand for helper relations. Joins convert a term with `Predicate::stored`. But functional predicates, chains,
schema atoms and range indexes took the id from a rule's table as it was.

**Fix.** Such an id no longer gets into a table. A rule whose body has a literal for a predicate gets no template, and a row whose predicate has no stored form is
dropped where the table is made (`TemplateState::update`). So no reader of a table has to think of it.

**Test.** `with_literals_in_the_place_of_predicates` in `conformance/tests/engine`, which fails without either half. The long suites draw such cases too. The
older ones missed it because the two ids coincide only if a helper's argument is numbered four times as late as the literal.

**Cost.** None. A closure of 0.2 that has such triples loses them in the rebuild that follows the upgrade.
