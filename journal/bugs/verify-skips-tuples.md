# `verify` did not apply the rules that make tuples

**Shown by** `client-verify-skips-tuple-rules`.

**Cause.** Such a rule has its tuple's columns in its body, so it matched only tuples that existed. With `equality` it was left out, since two tuples may then have the same columns.

**Fix.** `proof/audit/lower` solves the premises alone, and then looks for any tuple with those columns and that object.

**Test.** `a_missing_tuple_is_noticed_with_equality_or_without`.

**Cost.** An audit applies those rules too.
