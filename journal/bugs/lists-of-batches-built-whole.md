# A list of batches was built whole

**How it showed.** By reading, with no script: `GET /batches` with a huge `limit`, and `undone-by` without one, copied every record and then wrote all the JSON to memory.

**Fix.** `read/batches/listing` keeps only references to the records that may be listed, and writes one at a time as the client reads. A list of over 1,000 takes
the turn of an export, so few are made at once.

**Test.** `large::a_long_list_of_batches_is_written_as_it_is_read`.

**Cost.** A list of over 256 KiB needs HTTP/1.1, and a long one may get 503 while eight exports run.
