# Rows that vanished with status 200: searches, times, numbers and patterns

## A search was cut before its join
It took the 1,000 closest labels, so `?x a :Donor ; search "cell"` found nothing once other things had 1,000 closer ones. An earlier fix had passed `FROM` and `GRAPH` down to the cut, and no other restriction.

- *Refuse beyond 1,000:* honest, but one cannot then search a real ontology for "cell".
- *A table of all labels in the plan:* a search for one letter has millions, with their texts.
- *Stream them:* chosen. A search is a source of rows that hold keys, in pages, and the join with the triple pattern does the rest. That deleted all that searches knew of graphs. A search for
  `'word'` among 160 labels of 2 MiB used to run out of memory, and now reads no text on the node that was asked.

`tessera search` and the console need the cut, or each keystroke would join a million labels. A search for `a` in GO, ChEBI and NCBI taxa, sorted and with `LIMIT 20`, took 0.5 s of CPU with the cut and 10 s without. They now ask for it with a fifth argument, so nothing is cut that the query did not ask to cut.
A search within a `GRAPH ?g` that runs once for each graph now reads the labels once for each.

## A time without a zone had no order
`oxsdatatypes` follows XML Schema, where such a time is neither before nor after a zoned one within 14 hours. SPARQL follows XPath, which gives it the implicit zone. `ORDER BY`, `MIN`, `MAX`, the index of
values and the ranges of rules already took it as UTC, so only `compare` changed, and stored indexes stay right. Rules may now conclude more, so the edition of closures went up.

The W3C's test `open-world/date-1` expects `"2006-08-23"` and `"2006-08-23Z"` not to be equal as dates, and is now excluded. Keeping it would leave `<=` and `>=` both true of two dates that are not equal.

## Numbers overflowed into no value
A `SUM` beyond 64 bits was unbound, and `0.0000000001 * 0.0000000001` was zero. The standard allows both. Long numbers could already be read, compared and computed with, and only results had to fit. So failing the query
would have been more code than giving the result: an operation that overflows now takes the path of long numbers, and the usual path is as it was.

A quotient must be cut somewhere. Keeping 18 significant digits always would have changed `1/30`, and with it most averages that rules have stored, and made them long and slow. So only a result below 10⁻⁹ keeps
18 digits, and all others 18 places as before. Numbers of over 1,100 digits are still not computed with. A query then fails with 422. In a rule it stays an error of that solution, since an expression that can fail a run
must be evaluated last, and that would slow all arithmetic.

## A constant pattern that can never work
`(?!0)`, the flag `g`, a pattern with a language, and a `REPLACE` that matches the empty string or has a stray `$` were errors for each row, so a filter dropped all. As constants they are now refused. The check only parses the
pattern, since compiling one can take any amount of memory, and a query without rows never needed that.
