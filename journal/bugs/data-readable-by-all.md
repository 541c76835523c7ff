# Every user could read a data directory

**Shown by** `security-data-readable-by-all`. **Cause:** its mode was left to the umask.

**Fix.** A new one has the mode 700. One that exists loses the rights of other users, and keeps those of its group, which volumes in containers need.
If it is another user's, or is shared like `/tmp`, the node can only warn. Backups had the same fault: a new place has the mode 700, and in any place `chunks/` and `manifests/` lose the rights of other users.
Exports still follow the umask, as any command's output does.

**Tests.** `other_users_cannot_read_a_data_directory_even_an_old_one`, `other_users_cannot_read_a_backup_even_in_an_old_place`.

**Cost.** A program that copies backups must be of their owner or their group.
