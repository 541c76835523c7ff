# Without a secret the console could not edit

**How it showed.** `security-console-cannot-edit`: after `tessera up`, every edit got 403.

**Cause.** A browser sends `Origin` to the page's own origin too, and any origin that was not in `--cors-origins` counted as foreign.

**Fix.** An origin that is the request's `Host` may write; the check of host names already stops DNS rebinding. Since that origin can now write, every answer but the console's files has a policy that runs no script.

**Test.** `without_a_secret_only_the_node_s_own_pages_may_write`, and `cli/tests/web/editing.py` in a browser.

**Cost.** None. A console behind a proxy that changes `Host` still needs `--cors-origins`.
