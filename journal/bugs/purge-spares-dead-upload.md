# A purge spared the chunks of a dead upload

**How it showed.** `storage-purge-spares-dead-upload`: a purge was done, and nodes that were up still had the name, in the chunks of an
upload whose node had died.

**Cause.** A purge spares the files of open jobs, and the job of a node that is merely down stays open.

**Fix.** Before a node erases, it asks the owner of each such job whether it is still at work on it, and closes the job unless the answer is
yes. To close only those of nodes that are down at the publication would miss one that has just died.

**Tests.** `a_purge_erases_the_chunks_of_an_upload_whose_node_has_died` in `cli/tests/runs/erase.rs`.
`a_purge_spares_an_upload_that_is_under_way` shows the other side.

**Cost.** An upload whose node is silent as a purge publishes gets 503. Nodes have a new call, `files.under_way`.
