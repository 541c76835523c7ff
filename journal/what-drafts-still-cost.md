# Four known issues that stay

Each costs time or a longer diff, and none gives a wrong answer. These designs were thought through, and none was built. The first two were [mended later, in another way](bugs/drafts-writes-wait-for-a-whole-run.md).

**Writes wait for a draft with an update that reads.** A later try could skip the update if `Influence` showed that the new live batches cannot reach it. That needs the closure which the update read, and a draft keeps only its last two.
The draft's last closure would do if it had every fact of that one. It does not after a deletion, or under a `NOT`, and most updates delete. To note the draft's own later batches as changes is sound, but then a `DELETE WHERE` reaches itself.
The likeliest way is for the publication to hold the closure before each update from its first try on, and to test all later live batches against that.

**Writes wait for a draft's datasets.** The datasets' runs borrow the live slot, so the log is sealed meanwhile. They would have to run in the side slot and catch up there, as the draft's own closure does.
A scratch draft already runs a dataset there. That would also end [the wait for the gate](bugs/drafts-gate-skips-contradictions-of-datasets.md).

**`COPY` changes blank nodes.** The standard has both graphs share their nodes, so the target [cannot keep its own](keeping-blank-nodes.md). In a dataset, to keep them [joins nodes or leaks](bugs/input-dataset-moves-hidden-fact-to-new-release.md).

**A release that has waited in a draft changes blank nodes,** if its graph was replaced meanwhile. To label it anew at publication rewrites an acknowledged batch, cuts off the draft's updates of those nodes, and throws its run away.
To refuse it would stop a sound night for the sake of a shorter diff.
