# Terms with one hash

**Shown by** `security-colliding-terms-wrong` and `security-colliding-terms-memory`. **Cause:** any number of valid IRIs with one XXH3 hash are easy to
write, and several places took equal hashes for equal texts.

| where | now |
|---|---|
| a rule's blank node, those of a replacement, the triples of a `CONSTRUCT`, `rdf:nodeID`, a purge's removals, the change log, the id that `ingest` derives | 128 bits of SHA-256 |
| a repeated upload | if the recorded hash agrees, the rows are compared with the saved chunks under a secret key (`ingest/comparison`). After a purge, what is left must be among those sent |
| `Partition::ids` | lists each stored term once, and searches for it among the wanted |
| `Interner` | has a random seed |

A batch's recorded hash did not change, so 0.2's retries, directories and backups need nothing. A sum of SHA-256 in its place would have been no
safer, since rows whose sums agree can be found, and a hash of the sequence would refuse a retry in another order.
`explain` and `verify` try a blank node's old label too, for the versions that 0.2 left. `ingest` looks for a file's old id first.

**Tests.** The four of `cli/tests/storage/collisions.rs`. By hand, with the binary of 0.2: retries of each kind of batch, `ingest`, `verify` and a restore.

**Cost.** For 3 million triples on 4 busy cores, in the dev profile, three times each: a first `PUT` took 1.0-1.4 s and takes 1.0-1.7 s, a repeated one 1.1-1.3 s and 1.1-1.7 s,
and a run no longer than before. `ingest` takes 0.5 s for a file's id, and took 0.2 s. A repeat reads the saved chunks, and gets 503 if it cannot.
Rules' blank nodes get new labels once.

**XXH3 is still trusted** in these places. Each needs a supplier who means harm.
- A file with the name and hash of one that 0.2 saved is passed over. That is what remains of the script in `known_issues/`.
- A repeat is not compared if a purge has cut its batch down and its rows, at 8 bytes each, do not fit in the memory for blank nodes. A repeated replacement is compared with all blank nodes alike.
- The scope of a batch's blank nodes, which any writer may choose with `again`, and the hashes of rule files, which only an administrator gives.
- Checksums, the fingerprint, `verify`, and comparing two histories, which all look for accidents.
