# An edit of a blank record between the search and the deletion stayed for good

`erase` blocks the person and the IRIs of the records, searches again, and deletes. A blank record was not blocked, so a curator could correct the address in between.
The new value then stayed with nothing that led to it, and the command said "erased".

| option | outcome |
|---|---|
| search the deleted labels again afterwards | A command that dies in between has lost the labels. |
| save the patch only if nothing has changed | Steady writers starve it. |
| block the labels as records | A purge would take such a structure for one that the filter stops anyway, and not [remember](../remembered-structures.md) it. Earlier deletions could be withdrawn, although they had the node under another label. |
| **block them with a mark that only edits, withdrawals and drafts obey** | Chosen. It costs 16 bytes of the catalog for each blank node. |
