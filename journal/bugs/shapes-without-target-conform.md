# An empty file of shapes conformed

**How it showed.** `validate FILE --shapes empty.ttl` exited with 0, and Python's local `validate` said that the data conforms. Only a cluster refused such shapes.

**Fix.** The check is now in the one function that reads new shapes. A file without triples is refused even beside others that have targets, and so is an empty list in Python, which used to mean the standing shapes.
A file that has triples but no target is still taken beside others, since shapes may refer to a library of shapes or to an ontology.

**Test.** Cases in `files_are_validated_together_and_each_result_names_its_file`, and `test_shapes_that_would_validate_nothing_are_refused`.
