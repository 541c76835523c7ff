# `query -f` refused a file with a byte-order mark

**Found by** an independent test of the clients, with `client-query-file-with-byte-order-mark-is-refused`. The mark reached the parser, and `read_text` now drops it. The test of queries in `crates/cli/tests/client.rs` has such a file.
