# A paused backup kept its turns

**How it showed.** `storage-backup-waits-for-a-paused-backup`: another backup from the same node waited for up to a quarter of an hour.

**Cause.** A chunk kept its room in memory until its connection timed out.

**Fix.** It is sent in pieces. If the connection takes none for a second, the chunk gives up its memory and its turn, and is read again when the client goes on.
Closing such connections would have kept a backup over a slow link from ever finishing.

**Test.** `large::a_paused_backup_gives_up_its_turns_and_can_go_on`.

**Cost.** Over a very slow link a node reads a chunk several times. A paused transfer keeps about 200 KiB outside the room.
