# Empty batches filled the catalog

**How it showed.** `security-imports-fill-catalog`: 400 empty batches with 32,000 imports each took every node past 1 GiB, for good.

**Cause.** A batch's record kept whatever `imports` said. A restore checked nothing of a record but its id.

**Fix.** `ingest/record` bounds each field. Imports are IRIs that a graph could have, 128 KiB of them at most, and lists of over 2 KiB have one share of the
catalog together. A sender is cut at 512 bytes, or in a restore at the 96 KiB that 0.2 could record. A restore must not refuse a backup for these, so it leaves out what is beyond the bounds of one record, and long
prefixes too. None of that is part of a batch's content.

**Tests.** `large::imports_cannot_fill_the_catalog` and `large::a_restore_records_no_more_than_an_upload_may`.

At first a restore also dropped real imports, beyond some 4,500 short ones. It now keeps as many as 0.2 could record:
`record::a_restore_keeps_all_the_imports_that_a_request_could_name`.

**Cost.** Once long lists have 21 MiB (at 1 GiB; 64 MiB at 12 GiB), a batch with another gets 400 until the nodes have more memory. The number of records has [a bound of its own](catalog-memory.md).
