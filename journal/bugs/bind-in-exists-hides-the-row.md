# A `BIND` in an `EXISTS` hid a value of the tested row

**Shown by** random queries against a plain evaluator: `EXISTS { { ?a :q ?b FILTER(?b != ?o) } BIND(:o AS ?o) }` never held if the row had an `?o`.

**Cause.** The value that a `BIND` gives to a variable of the row is joined with the row's. For that, its expression and all before it were evaluated without that variable.

**Fix.** If they mention it, they start from the row, and the two values are compared (`query/sparql/compile/exists` and `modifiers`).

**Test.** `a_bind_in_an_exists_hides_no_value_of_the_row`.

**Cost.** The rows are then tested one at a time.
