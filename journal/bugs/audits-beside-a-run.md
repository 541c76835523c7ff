# Two audits beside a run could pass `--memory`

**How it showed.** It was listed as not bounded, and had no script. With 16 million triples and `--memory 1GiB`, two audits took the node's process to 450 MiB, and a rebuild its own to 377 of its 512.
Together they peaked at 517 MiB, but their peaks may coincide.

**Cause.** A check takes 120 to 230 MiB whatever the node has, and each audit made at least one.

**Fix.** The checks of both audits take turns, of which a node with 2 GiB has one. During an attempt a check takes all turns. The node's process now peaks at 408 MiB, with the tables of both audits, and all together at 500.

**Tests.** `checks_go_one_at_a_time_on_a_small_node_and_beside_an_attempt`. `large::two_audits_fit_beside_a_run` holds real ones to `--memory`; it is too small to fail without the fix.

**Cost.** Two audits at once may each take twice as long.

**Still open.** A check beside an attempt that has lent nothing relies on the other shares not being full too (`memory-audit-beside-attempt`). To wait for the attempt would hold up `verify` for as long as a rebuild takes.
