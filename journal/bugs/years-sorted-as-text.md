# Years were sorted as text

Found by the review of 0.4: `query-years-before-zero-misordered`. `MIN` of -1200 and -0030 was -0030, and a filter dropped both.

`ORDER BY` knew `xsd:gYear` and `xsd:gYearMonth` only as text, so `<` had been confined to where the two orders agree. Both now go by the instant at which the year or month starts, in any zone.
Two spellings of one start, such as `2020` and `2020Z`, still give an error: the stored index of values does not know years, and `=` must agree with it.

Tests: `years_are_sorted_by_their_values`, and rows of the expressions' examples.
