# Live writes waited for the whole run of a draft with over 64 updates

**Found by** the author of [the fix for fewer](drafts-writes-wait-for-a-whole-run.md).

**How it showed.** Once a write had overtaken such a draft, later ones waited, or got 503, until it had been run again.

**Cause.** Each update is tried on the closure of the changes before it, and at most 64 closures are kept. With more updates, none was.

**Fix.** The 64 that follow the most triples are kept. Each other one is made from the one before it, and dropped when the next is opened. So a try costs a small run for each update, as it does with fewer.

**Cost.** Such a draft now has up to six tries before writes wait, and not one. If over 64 updates each follow a large file, the smallest of those files are loaded again in each try.

**Test.** `the_last_try_of_a_draft_with_updates_or_datasets_costs_what_the_live_changes_do`, with 67 updates.
