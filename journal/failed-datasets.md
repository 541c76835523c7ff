# When a closure cannot be made

The review of 0.4 stopped all versions twice with a token that was confined to one dataset: by a pattern that the dataset's own rule could not compile, and by 40,000 links that imply 1.6 billion facts.

## A dataset's own run fails
| option | |
|---|---|
| Carry its last closure into the new version | A wrong answer: the version lists batches that the closure lacks. |
| Give each dataset versions of its own | Tags, dates and followers all go by one number. |
| **Publish without it, and answer 503** | Chosen. |

Its next run builds from the batches, since the changes that it missed are no longer waiting. To try it in every run would make each curator's edit pay for a rebuild that fails, so only its own changes, or an idle `tessera run`, do that.
It is tried once in a run: a build from the batches lifts the seal, so a writer who kept sending would otherwise keep the run from ending.
A change that comes after that try [starts the next run](bugs/dataset-mended-during-its-run-stays-down.md).

## The closure of all graphs cannot fit
This is still open. The flood is in the closure of all graphs too, which then fails as well. Each way out was worked through on paper, and none was built:

- To leave the batch out breaks promise 2, since it was acknowledged. To withdraw it unasked loses data on a guess: the cause may be another's axiom, or a small disk.
- A limit on a dataset's size, tried before the acknowledgement, stops this scene. It does not stop the same links with the two axioms in a hidden graph, and a refusal for those would tell of that graph.
- To try every confined batch against all graphs first is a run for each write, and tells the same.

### A trial before the acknowledgement
Once such a batch is acknowledged, promises 1 and 2 allow no next version that fits. So we tried the last of these ways, as a script in front of a real node with a disk of 128 MiB.
It sent each write to a draft, ran that, discarded it, and saved the write only if the run had succeeded.

| case | outcome |
|---|---|
| the axioms and the 40,000 links in one batch | refused after 5 s, and the next run publishes |
| the same in two batches | both pass, since a draft lacks the waiting batches; the next run fails |
| the links, and later the axioms in a curator's graph | the links rightly pass; the next run fails |
| one harmless triple, median of nine | 65 ms instead of 4 ms |

To close the second case, all waiting batches would have to be published before each confined write, which would then wait for a whole night's run. No trial closes the third. So it was not built into the nodes.

### Withdrawing the suspects
A second script in front of a real node withdrew the confined batches that the failed run named, and ran again. Beside the links, the writer had sent a donor's opt-out.

| case | outcome |
|---|---|
| the axioms and the links in one batch | the night is published, but the acknowledged opt-out is withdrawn too |
| a curator's axioms, and later the links | the same |
| the links, and later a curator's axioms | only the opt-out is withdrawn, and the next run fails too |

Bisecting would spare the opt-out, for a run that fills the disks at each step, unless it is in the same batch as the links. In the third case no waiting batch of a confined writer is to blame.
So this turns a delay into a loss that the sender is not told of, and was not built into the nodes either.

The cluster stays writable, and the error now names the waiting batches of the datasets that failed in that run, with their senders.
