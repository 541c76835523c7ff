# A `MINUS` in an `EXISTS` heeded a branch without solutions

**Shown by** `query-minus-in-exists-heeds-empty-branch`.

**Cause.** The sides shared a variable if both had it in scope and it had a value. A value of the tested row passed for one that the side had bound.

**Fix.** Each side binds a marker where it binds such a variable itself, and the markers decide (`query/sparql/compile/rewrite`).

Of the three readings this is the one in between. By the letter of 18.6 the row's variables are never shared, so `EXISTS { ?s :p ?o MINUS { ?s :q ?z } }` would remove nothing;
SEP-0007 calls that a fault of the text, and always shares them. Where those two agree on a `MINUS`, so does this reading, and the plain case keeps the answer that it had.

**Tests.** `a_minus_in_an_exists_shares_what_both_its_sides_bind`, and `a_minus_in_an_exists_is_that_of_its_restricted_sides` on random patterns.

**Cost.** A `BIND` for each marker, only where the sides need not share a variable.
