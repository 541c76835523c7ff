# A deeply nested query ended the Python interpreter

**Found by** the review of 0.4, with `client-python-query-kills-interpreter`.

**Cause.** The parser recurses for each bracket, and for each operator of a chain. On a cluster the sandbox takes the overflow, and Python has none.

**Fix.** A pass over the tokens refuses a query beyond 5,000 open brackets or 50,000 operators within them. Queries of under 5 kB skip it.
A stack in proportion to the query would need no list of operators, but a plain `VALUES` of 1 MiB would then reserve gigabytes.

**Tests.** `hostile::every_query_ends_in_an_answer_or_a_reason`, which overflowed its stack without the fix, and `test_no_query_is_deeper_than_the_stack`.

**After an independent test.** Half a million objects of one path still overflowed the stack, as nested joins. Commas, semicolons and dots now count too.
