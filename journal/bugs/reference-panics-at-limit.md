# `tessera reference` panicked at too large a pattern

**Shown by** `rules-reference-panics-at-limit`.

**Cause.** The reference reasoner took a value over a limit for impossible.

**Fix.** `Reasoner::close` returns it as an error, and like the engine only if all the body's triple patterns match.

**Test.** `the_reference_fails_at_too_large_a_pattern_just_where_the_engine_does`.
