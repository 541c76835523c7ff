# Three more answers that looked like success

Each is a neighbour of a bug that had been mended, and was found by someone who tried other inputs of its kind.

- **A write that waited got 202** when its run waited for a lost batch, even if the holders were only cut off, and the run published 8 s later. A client that looks only for 2xx then reads without its write.
  Waiting on would mend the short outage, but hang for ever on a real loss, and the node cannot tell the two apart. It is now a 503 that says that the changes are saved, and names the batch.
  The test that expected the 202 expects that 503 and its text.
- **A search that was misspelt, or within a path,** was an ordinary predicate, and matched nothing. It is refused. Refusing all of `urn:tessera:` was no option, since rules conclude facts there.
- **`?born < "1970"^^xsd:gYear` dropped every row.** SPARQL allows that, but years of birth are common. Giving years a value would have changed `=`, and the stored index of values has no keys for them,
  so a join by value would have missed rows of old closures. The stored index of ranges and `ORDER BY` take them as text. So they now compare exactly where text and value agree: four digits, and the same zone.
  `gMonthDay` was tried too, and left out because the library refuses `--02-29`.

An invalid regular expression that comes from the data or a `BIND` is still an error for that row alone, as SPARQL demands. Failing the query or the run would let one bad literal stop them.
