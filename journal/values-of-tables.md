# The values of tables

A review of 0.6 showed nine ways in which a value, or a part of a mapping, was altered or passed over with status 0. The options below were weighed by reading. None was timed.

## JSON's numbers
- serde_json's `arbitrary_precision` keeps the digits, but Cargo would turn it on for every crate, and it changes how all of them parse numbers.
- Refusing long numbers would refuse each `DECIMAL(38,9)` of Spark.
- **Chosen:** a record that has a double is scanned for a run of over 15 digits, or a large negative exponent. Only then is it walked beside its text, which parses it once more for each level above a double. JSONPath's filters still compare doubles.

A number that a double spells exactly keeps 0.6's spelling, so `5.40` stays `5.4`. To keep the source's text always would change most measurements of every release once, and with them the triples that corrections name.

## Joins
One canonical key for all that looks like a number would join the codes `250.1` and `250.10`. One for typed numbers alone would lose links that 0.6 made, between a decimal 1.50 and CSV's `1.50`.
So a typed number has the key of its value, and a further one for its spelling, which meets only text. Integers, and texts that are no such numbers, have one key as before.
A number that finds its parent only by the further key is still counted in the warning about keys without a parent.

Templates still spell a double 12 as `12.0`. To change that would rename every such IRI, and part it from the same column in pandas' CSV.

## Exponents and zeros
They are written out only for values that are numbers in their table. In CSV, `1.2E+11` is what a spreadsheet leaves of a long id, and `1.000` may be a thousand.

## INT96
Arrow's reader has all digits, but is slow to compile. So the column is read twice. The type has no zone: Spark means UTC, and Impala local time. Spark signs its files, so only those get a `Z`.

## Misplaced properties
A table of where each property may stand would repeat the reader. Instead the reader marks what it asks for. `inverseExpression`, an iterator of CSV, an unneeded `baseIRI`, and a `termType` on a key or a parent's object change no triple, and pass.

## Left open
LZ4 was tried. It adds a feature to `twox-hash`, which rebuilds the store and all above it, and there was no time to test that. JSON Lines under the name `.json`, and columns in folders' names, are still refused.
