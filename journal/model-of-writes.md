# One model of all writes

## The problem
Each guess of 0.5 had a random test with a model of that guess. None of them had purges, erasures, restores and crashes together with drafts, and that is where the bugs were.
The design of sources came with a model in Python, which tested its laws but no node.

## What there is
`cli/tests/drafts/model/state.rs` is the meaning: heads, edits and the filter, replayed from a list of changes. For each request it gives a verdict: done, unchanged, refused, or either done or refused.
`mod.rs` draws histories, and sends them through the command to three nodes that seal their records. In one command of 25 a node is killed and started again.
After each step it compares the status, whether a batch was saved, the sources, the live rows, each draft's rows and a tag's.

| choice | why |
|---|---|
| It replays requests, where the Python model stored what each came to. | A withdrawal skips a batch, so a later `DROP` or a deletion from every graph may then take other rows. The nodes do the same. |
| It lives in the tests of `cli`. | It needs nothing of `conformance`, and only the command drives it. |
| Two graphs and four triples | Requests must meet. |
| An update that reads keeps the rows that it saw. | Where there are sources, [the nodes save those](edits-over-releases.md#a-correction-names-its-rows). |

It replaces `source_histories`, which had one node, one draft at a time and no erasures. `histories` and `mixed_histories` stay, since it has no rules, blank nodes, datasets or updates that read.

## What it found
No wrong row and no wrong status. Five of the first twelve histories failed, and each time the model was wrong, or stricter than the manual:

- A purge makes a live batch final that a draft was to withdraw. The draft shows the batch's rows again, and its publication is refused. So here a purge does change a later outcome, though not in silence.
- Withdrawing a deletion that names an erased term is refused, even if the deletion took nothing. That costs only a refusal.

A draft also forgot, at a purge, its deletions of triples that no live graph had. If such a triple went live later, the publication left it. It is now refused.

## Does it notice?
Four faults were planted in the model, one at a time: edits outlive a release, `DROP` keeps the head, the filter passes everything, and a repeated file always counts as unchanged.
The first three failed within two seeds. The last passed all three, because chance seldom sends a file again just after an edit of it. That sequence is now an event of its own, and the first seed fails.

## Where it accepts either answer
The model compares each head and each edited row [three ways](drafts-three-ways.md), and demands the refusal of every conflict.
It accepts a refusal without one only if the two sides share a graph, and there was a purge, a withdrawal, a plain file or a deletion from every graph.
