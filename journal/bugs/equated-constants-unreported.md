# The report did not name some equated constants

**Shown by** `rules-equated-constants-unreported`.

**Cause.** `read_too_early` paired only constants in the same position of a pattern and a head. A repeated variable also ties those in different positions.

**Fix.** It names all pairs that must be equal for the two to match (`rules/upper`, `constants_to_equate`).

**Test.** Two rows of `a_report_says_what_the_order_of_the_rules_has_kept_from_them`.
