# Every user could read a data directory

**Shown by** `security-data-readable-by-all`. **Cause:** its mode was left to the umask.

**Fix.** A new one has the mode 700. One that exists loses the rights of other users, and keeps those of its group, which volumes in containers need.
If it is another user's, or is shared like `/tmp`, the node can only warn. Backups and exports still follow the umask, as any command's output does.

**Test.** `other_users_cannot_read_a_data_directory_even_an_old_one`.
