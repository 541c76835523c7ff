# A local `extend` read imports again

**How it showed.** `client-python-extend-repeats-imports`: each file that imported an ontology added its blank nodes once more.

**Cause.** The closure did not remember what it had read.

**Fix.** It knows each file by its name, content and graph, as `ingest` does, and passes over those that it has.

**Test.** `test_a_file_is_read_once_unless_it_has_changed`.

**Cost.** Each file is read once more, for its SHA-256.
