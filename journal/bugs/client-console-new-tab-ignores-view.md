# The console's menu showed the view of another tab

**How it showed.** `client-console-new-tab-ignores-view`: in a new tab the menu said "only what is asserted", and an update deleted by what is inferred.

**Cause.** The menu followed only `tabSelect`, which YASGUI does not send for a tab that it adds or restores.

**Fix.** It follows `tabAdd` too.

**Test.** `a_shared_query` in `cli/tests/web/console.py`.

**Cost.** None.
