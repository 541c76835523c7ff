# Two audits beside a run could pass `--memory`

**How it showed.** It was listed as not bounded, and had no script. With 16 million triples and `--memory 1GiB`, two audits took the node's process to 450 MiB, and a rebuild its own to 377 of its 512.
Together they peaked at 517 MiB, but their peaks may coincide.

**Cause.** A check takes 120 to 230 MiB whatever the node has, and each audit made at least one.

**Fix.** The checks of both audits take turns, of which a node with 2 GiB has one. During an attempt a check takes all turns. The node's process now peaks at 408 MiB, with the tables of both audits, and all together at 500.

**Tests.** `checks_go_one_at_a_time_on_a_small_node_and_beside_an_attempt`. `large::two_audits_fit_beside_a_run` holds real ones to `--memory`; it is too small to fail without the fix.

**Cost.** Two audits at once may each take twice as long.

## An audit that began during an attempt had no share
**Shown by** `memory-audit-beside-attempt`. **Cause:** the attempt had all of reasoning's share, and the audit's check went ahead all the same. And what an attempt did lend, 128 MiB of 1 GiB, was less than a check takes.

**Fix** (`node/loan`). If reasoning's share is 2 GiB or more, every attempt leaves room for one check. Otherwise the checks wait until that attempt's process has ended. The audit holds its permit meanwhile, so the next
attempt leaves it room, and runs that follow each other cannot starve it. An attempt leaves the tables and one check, up to half of the share, as it did for two audits; on a small node the tables shrink to fit.

**Tests.** `an_audit_waits_for_an_attempt_that_has_left_it_no_memory`, `an_audit_waits_for_one_attempt_at_most`, `an_attempt_leaves_audits_their_tables_and_a_check`.

**Cost.** With under about 3 GiB on any node, `verify` may wait for as long as a rebuild takes, and an attempt beside one audit has up to a quarter of the share less than before. Larger nodes' attempts have 256 MiB less.
With 1 GiB an audit's tables have 13 MiB and had 64, and with less they are all in scratch files.
While two audits wait, a third is refused. One that starts again because a node failed waits again.

**Still open** (`memory-audit-on-tiny-node`). A check still takes what its partition needs. With under 1 GiB, that of a large one may be more than half of the share.
A catalog of over 50 MiB borrows so much of the share that this goes for up to 1.5 GiB.
