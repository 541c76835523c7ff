# `datatypes` misjudged some texts

**Shown by** `rules-datatypes-misjudged`: `--02-29` was reported, and `nan` and any base64 passed.

**Cause.** The lexical spaces were left to the parsers of oxsdatatypes and of Rust.

**Fix.** Each datatype now follows the grammar of XML Schema 1.1, part 2. Dates, times and durations have a parser of their own (now `expression/calendar/temporal`), for any number of digits.
That also mended names with characters that XML forbids, strings with U+0000, `P1Y0D` as a `yearMonthDuration`, and malformed dates with over twelve digits in a row. The two zeros of
floats and doubles are now different values, as OWL 2 says. Spaces around a number or date are still forgiven.

**Tests.** `the_valid_texts_of_each_datatype_are_those_of_xml_schema`, and more rows in `values_differ_or_may_be_the_same`.

**Cost.** Data that passed may now have contradictions.
