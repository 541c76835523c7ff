# Python's `explain` denied values from a frame

**How it showed.** `client-python-explain-denies-own-values`: a time that ends in Z, an `xsd:int` or `1.5e0` was said not to hold.

**Cause.** Only rdflib's spelling of the value was looked for.

**Fix.** If that is absent, `explain` looks among the subject's literals for one that a frame gives as this value. A term is still taken as it is written.

**Test.** `test_a_value_from_a_frame_is_explained_however_it_was_written`.

**Cost.** One query more when the first spelling is absent.
