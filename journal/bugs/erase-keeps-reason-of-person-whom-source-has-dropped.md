# Reasons outlived the erasure of a person whom the source had dropped

**Found by** an independent test of 244adcba, which had caused it.

**How it showed.** `erase` said "erased", and reasons still had her name and diagnosis, in the list and on the disks.

**Cause.** A purge looked in each reason for the values that the erasure had deleted. With no live row, it had deleted none.

**Fix.** A reason stays only if the filter is as it was when the reason was given, and the purge carries out no erasure's rows. The search for values is gone.
Searching the kept releases too would still miss values that a fold or an earlier purge has taken, and every other wording.

**Cost.** Each erasure takes all earlier reasons, as in 0.6. A plain purge still leaves them.

**Test.** `an_erasure_takes_the_earlier_reasons_even_if_it_finds_no_row` in `crates/cli/tests/drafts/corrections.rs`. The model test now expects no reason after an erasure.
