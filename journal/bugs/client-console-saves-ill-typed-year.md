# The console saved a mistyped year

**Found by** an independent test of the console, with `client-console-saves-ill-typed-year`.

**Cause.** A value was checked by comparing it with 0, which is an error for sound years too. **Fix.** It is also compared with a year and a month.
Comparing it with itself was tried first, but every term is equal to itself.

**Test.** `a_year_stays_a_year` in `crates/cli/tests/web/outcomes.py`.
