# Python altered values

**How it showed.** `client-python-alters-values`: a frame dropped a date's zone, and `to_rdflib` merged tokens. Times also lost what is finer than a microsecond, and the ill-typed `1_0` became 10.
A first fix judged the spelling by the type of Python's value. So the decimal `INF` was still a number, a date lost the time that it should not have had, and `10:00:00,1234567` its last digit.

**Cause.** Python has no such values, and rdflib drops the rest in silence. It also tidies tokens when told not to normalise.

**Fix.** Such literals stay text in a frame: each datatype has a pattern of the spellings that may be converted. A token keeps its spelling.

**Tests.** `test_what_python_has_no_value_for_is_not_altered` and `test_a_value_is_converted_only_if_its_datatype_has_that_spelling`.

**Cost.** A duration of 8 billion seconds or more (253 years) with a fraction stays text, and so does a value with white space that its datatype does not allow, such as base64 in lines.
