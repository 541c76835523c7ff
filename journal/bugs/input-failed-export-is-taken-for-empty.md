# An empty pipe was saved

**Found by** an independent test of `ingest`.

**How it showed.** If `export` failed before its first triple, `ingest -` saved an empty batch. With `--replace --force` that emptied the graph.

**Cause.** No output was an empty file.

**Fix.** A pipe without a byte is refused, unless it is a patch: `diff` writes nothing if nothing has changed. A comment says that nothing is meant.

**Test.** `an_empty_pipe_is_not_saved`.

**Cost.** A job whose pipe may rightly be empty must send a line with `#` first.
