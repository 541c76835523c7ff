# Upgrading from 0.2

Three nodes of 0.2 (948f3c0) were filled under `owl-horst` and `.srl` rules that negate, compute and make blank nodes. They got additions, patches, replacements, an update, named graphs,
blank nodes, equal terms and withdrawals, with a purge in between. One batch was left waiting. They were backed up, and killed.

The measure was 0.2 itself: it restored that backup, and got the same nights and the same erasure. Exports and asserted quads were compared line by line. Only the blank nodes
that rules make could have other labels.

| 0.3 was given | result |
|---|---|
| the directories | They open. The old version, its changes and the list of batches are the same, and the next run has the waiting batch. |
| the directories, killed just after a rebuild or a purge was accepted | They open, and the next version is the same. |
| the backup, on three nodes | The same. |
| a salvage of the directories, in all three states | The same. |

Each cluster but the salvaged ones then went on, and was compared after each step:
1. A retry of each old `PUT` gets its first sequence, and other content under its id gets 409. `ingest` of an old file saves nothing.
2. Four nights: an addition, a patch that splits a clique, a replacement of an old graph, and the withdrawal of an old batch, or a patch if that had been purged. `verify` passes.
3. A backup, `erase`, the retries again, a rebuild, and a backup with `--keep 1`. For the upgraded directories, those go beside the backups of 0.2. The erased text is in no file.
4. A restart, and a restore of the new backup.

Nothing was lost. The data was small, some 1,300 lines. `cli/tests/backup` keeps a backup and a data directory of 0.2, so that every change is tested against them.

Any closure of 0.2 may be wrong, so the first run with anything to do is a rebuild. The [changelog](../CHANGELOG.md#upgrading-from-02) says so, and names the input that must be sent again.
