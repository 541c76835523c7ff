# `validate` and `reason` refused a file with a relative IRI

**Found by** the review of 0.4. It has no script.

**How it showed.** 90 of the W3C's 98 core SHACL files were refused as they are published, for a `<>`.

**Cause.** No file had a base. That is right for a batch, whose terms must not depend on where its file lay.

**Fix.** These commands store nothing, so they take the file's own address, as other tools do. Stdin, `ingest`, shapes for a cluster and Python still have no base.

**Test.** `a_local_file_is_its_own_base` in `cli/tests/sparql/validation.rs`.
