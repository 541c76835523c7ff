# Commands that protected at once lost patterns

**Found by** the review of 0.4. **Shown by** `protect-concurrent-commands-lose-a-pattern`: all exited with 0.

**Cause.** Each read the list, and sent the whole of it back.

**Fix.** `PATCH /admin/protected` takes only the patterns to add or remove.

**Test.** `commands_that_protect_at_once_lose_no_pattern`.
