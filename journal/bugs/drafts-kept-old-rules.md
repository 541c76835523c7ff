# A cluster that was fed by drafts kept the rules of 0.3

**Found** by the review of 0.4, with `upgrade-drafts-keep-old-rules`. Night after night its versions lacked a subclass, and `verify` passed.

**Cause.** Only the request for a live run renewed the built-in rules.

**Fix.** The catalog renews them whenever a run begins. See [editions](../editions.md).

**Test.** `whatever_makes_the_first_version_builds_on_neither_the_old_closure_nor_the_old_rules`, in `cli/tests/backup/fourth_release.rs`.
