# Rules that only 0.2 accepted blocked an upgrade

**How it showed.** With a back-reference in a `REGEX` of an `.srl` rule, a backup made by 0.2 could not be restored at all. On the data directories
of 0.2, a run tried again and again for a minute, and did not say what to do.

**Cause.** Such a pattern is now refused, and both assumed that rules which were once accepted always are.

**Fix.** `restore` says what is wrong, and takes mended rules with `--rules`. A run fails at once, and names `tessera admin rules`.

**Tests.** Both in `cli/tests/backup/upgrade.rs`. One opens a data directory that 0.2 wrote.

**Found in review.** `explain` panicked on such rules, in its sandbox, and gave 500. It now gives 400 and says what to do. `erase` took them for rules without
any term, and so reported success while they kept a name that they wrote with a prefix, even in a Notation3 file next to the refused one. Each file is
now searched by itself, SPARQL-RL by its tokens, and one that cannot be read counts as having the term. The same two tests show both.

**Cost.** `explain` and `verify` fail for the versions that have such rules. Queries and exports of them work.
