# Work outlived its client

**Shown by** `security-query-outlives-client` and `security-upload-outlives-client`. **Cause:** hyper notices the end of a connection only when it
reads, and it does not read while it has bytes in hand.

**Fix.** Each connection looks at its socket twice a second, and is dropped with its request once the client has hung up. TCP keep-alive finds a client whose
system has forgotten the connection without a word. What a client's system still delivers after a plain close cannot be told from a client that is there.

**Test.** `work_ends_with_a_client_whose_last_bytes_are_unread`. **Cost:** two system calls a second for each connection.
