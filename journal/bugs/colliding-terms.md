# Terms with one hash

**Shown by** `security-colliding-terms-wrong` and `security-colliding-terms-memory`. **Cause:** any number of valid IRIs with one XXH3 hash are easy to
write, and several places took equal hashes for equal texts.

| where | now |
|---|---|
| a rule's blank node, those of a replacement, the triples of a `CONSTRUCT`, `rdf:nodeID`, a purge's removals, the change log, the id that `ingest` derives | 128 bits of SHA-256 |
| a repeated upload | a batch's record also has a sum of its rows' SipHashes, under a key drawn for it that only backups show (`ingest/comparison`). Its graph is compared too |
| the same for a batch of 0.2, or of two first tries at once | the rows are compared with the saved chunks under a secret key. After a purge, what is left must be among those sent. Each blank node of a replacement must have a match with the same rows |
| a file with an id of 0.2 | `ingest` sends it under that id, to have it compared. If it differs it is refused, or with `--replace` is a new batch |
| the blank nodes in `DATA` of two rule files | the later file's get a suffix |
| the id of a rule set | rules are refused if other rules on record have it |
| a chunk in a backup | is compared with the file that has its checksum. If they differ the backup fails |
| `Partition::ids` | lists each stored term once, and searches for it among the wanted |
| `Interner` | has a random seed |

A batch's old hash is still recorded, so 0.2's retries, directories and backups need nothing. A sum of SHA-256 without a key would have been no
safer, since rows whose sums agree can be found, and a hash of the sequence would refuse a retry in another order.
The first fix only compared a repeat with the saved chunks. That missed erased rows, the labels in a replacement, and the graph of an empty one.
`explain` and `verify` try a blank node's old label too, for the versions that 0.2 left.

**Tests.** Those of `cli/tests/storage/collisions.rs`, and `a_chunk_is_not_taken_for_another_with_its_checksum`. By hand, on directories and a backup of 0.2:
retries of each kind of batch during and after a purge, with a node down, and after a restore and a salvage; `ingest`; `verify`.

**Cost.** For 3 million triples on 4 busy cores, in the dev profile, hashing the rows under a key took a `PUT` from 1.0-1.4 s to 1.0-1.7 s,
and a run no longer than before. `ingest` takes 0.5 s for a file's id, and took 0.2 s. Rules' blank nodes get new labels once.
A record grows by 24 bytes, which 0.2 cannot read. A repeat of a batch of 0.2 reads the saved chunks, and gets 503 if it cannot. `ingest` sends a file of 0.2
each time, and refuses it if this release reads it otherwise. Of two first tries at once of a replacement with blank nodes, the later gets a 503, and its retry 200.

**Three gaps were closed later.** What a purge had left of a batch of 0.2 was not compared if 8 bytes a row did not fit in memory, or if the purge came during the upload.
And all blank nodes of its replacements counted as one. Now the rows go to a scratch file (`ingest/sums`), which takes 32 bytes a row. If that has no room, or the batch has changed meanwhile, the answer is 503.
The tests are `what_a_purge_has_left_of_a_batch_of_0_2_is_compared_whatever_the_memory` and `a_replacement_of_0_2_is_compared_in_what_it_says_of_each_blank_node`.

The 503 is tested by `a_repeat_of_a_batch_of_0_2_that_is_purged_as_it_comes_is_to_be_sent_again`. Each of the two checks in `has_rows` was taken out in turn, and it failed:
with 200 for the forgery without the one for a new keyed hash, and with 409 without the one for a batch that has lost rows.

**A purge by this release** first reads each batch of 0.2 that is to lose rows, and records the keyed hash that its upload would have (`NoteKeyedHashes`). It does so only if the rows
that it has read have the batch's old hash, so a true retry is not refused. A batch that cannot be read is passed over, since erasing must not wait for it.
The test is `a_repeat_of_a_batch_of_0_2_is_compared_in_the_rows_that_this_release_has_erased`. It costs a new command, and the purge one more reading of those batches, withdrawn ones included.

**What remained** in 0.4 was a forged repeat of a batch of 0.2 that differs only in rows that 0.2 itself has erased, or that are lost. A replacement with blank nodes gets no keyed hash,
so there it may differ in any erased rows, or in which blank nodes are linked to each other. Of the erased rows and of the labels only the XXH3 hash was kept. For the rows, nothing can tell the forgery from a retry. For the links, that is to decide whether
two graphs are isomorphic, in bounded memory and for input that an adversary chooses.

The only way left is to refuse the true retry as well, and that is now done, since a refusal is better than a silent loss. It replaces the comparison of what a purge has left. The test of that on a small node now has a purge by this release.
A client that gets 409 may save its file under a new id, and so bring back what was erased. The message warns of that, and `ingest --replace` does so unasked only if nothing has undone the old batch.
A file that 0.3 or 0.4 has sent again is compared with that repeat. The test is `a_repeat_of_a_batch_of_0_2_is_refused_if_some_of_it_cannot_be_compared`.

**XXH3 is still trusted** here, and does no harm:
- The scope of a batch's blank nodes. Two ids with one hash share their blank nodes, which a writer can have anyway by `again` or by naming stored nodes in a patch,
  and a supplier of files by a patch or by `owl:sameAs`. The labels are part of 0.2's hashes and data, so they cannot change.
- A rule's identity. Rules with the same one are numbered, so they make different nodes.
- Checksums, the fingerprint, `verify`, and comparing two histories, which all look for accidents.
