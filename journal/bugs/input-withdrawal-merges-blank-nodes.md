# Withdrawing a `DROP` joined the blank nodes of two files

**Found by** the review of 0.4.

**How it showed.** `input-withdrawal-merges-blank-nodes`: what had been said of Monday's sample held of Tuesday's.

**Cause.** A replacement kept each node that no other graph held at that moment.

**Fix.** It keeps none that another graph has ever held, as far as a withdrawal can go back. The closure has that history. To read all earlier patches instead would grow without bound, and to refuse the withdrawal would keep data from its owner. A `MOVE` ignores its own source, through which every release has come.

**Test.** `a_withdrawal_brings_back_no_fact_about_a_later_release` in `cli/tests/drafts/blank_nodes.rs`.

**Cost.** Deleted quads have no index by object. So replacing a graph that has blank nodes scans the quads of all graphs once, at their owners. The first replacement after a `MOVE` gives new labels.
