# Python altered values

**How it showed.** `client-python-alters-values`: a frame dropped a date's zone, and `to_rdflib` merged tokens. Times also lost what is finer than a microsecond, and the ill-typed `1_0` became 10.

**Cause.** Python has no such values, and rdflib drops the rest in silence. It also tidies tokens when told not to normalise.

**Fix.** Such literals stay text in a frame. A token keeps its spelling.

**Test.** `test_what_python_has_no_value_for_is_not_altered`.

**Cost.** None.
