# A long integer or decimal was no number

**Shown by** `rules-long-numbers-are-text` and `query-long-decimal-is-no-number`: with over 18 places or 64 bits, a valid number failed every filter, won `MAX`
and emptied `SUM`.

**Cause.** `Value::of_lexical` left what did not fit its types uninterpreted.

**Fix.** `Value::Long` keeps the digits (`expression/numeral`). It compares, sorts and sums exactly. Only the result of arithmetic must fit: a decimal
is cut off after 18 places, and an overflow is an error, as before. A range also covers what such a number becomes as a float, which may be zero or infinite.

The index of values of a segment from 0.2 lacks these numbers. New segments have one more byte after their table of contents. For one without it, the terms
are read once, when the index is first used, and the missing entries kept in memory. A merge writes them out.

**Tests.** `numbers_agree_with_exact_arithmetic`, rows in `a_result_depends_only_on_the_values` and `comparisons_find_through_the_index_what_they_find_without`,
and `long_numbers_are_found_in_a_segment_of_release_0_2`. By hand: a range query found such a number in data directories of 0.2, before any run.
`decimals_are_read_and_written_as_by_the_library` expected a long decimal to be refused, and now expects its digits.

**Cost.** That reading, once for each process that opens a segment of 0.2, until `tessera run --rebuild` or merges have replaced it. Sort keys and partial
sums have another form on the wire.
