# A release and its imports

**The problem.** Sixteen scripts of the review of 0.4 had one cause. What a batch meant was read from its id, by the command, from a list of batches, at the moment of `ingest`. A confined token saw part of that list, a `MOVE`
was not in it, and nobody judged again when a draft was published or a release withdrawn.

**Now** a replacement's record says whether it is a release's own, an import, or the emptying of one, and names its release. Records of 0.4 are still read by their ids, and have no release, so withdrawing one of those brings back the imports that it dropped, but not those that it changed.

## Who judges
The node does, in one place for a live batch and for a publication (`http/releases`). It replays rows, since a quad or an update may name any graph.

| question | answered from | cost |
|---|---|---|
| does the graph hold triples that no import put there? | the batches since its last replacement whose records may reach it | mostly no chunk |
| how many triples would be replaced? | the last replacement's record, or a count in the latest version, and the batches that wait | one scan of the quads, if the graph has been edited |
| does anything import it? | all `owl:imports` rows, and those of open drafts. A replacement's record stands for its chunks if it is known to be whole. | reads every addition and patch, once for each import that is to be emptied |

To ask the latest version for the last one would be quicker, but would need a second mechanism for the batches and withdrawals that wait, and for drafts.

At a publication, an emptying that is no longer right is withdrawn in the draft, so the unattended job goes on. That stays in the draft if the gate then refuses it. An import that would replace somebody's triples, and a file that
would now leave under a tenth, are refused: either choice loses something.

## Taking effect together
| option | outcome |
|---|---|
| Save the imports, and withdraw them if the release is refused | Built first (2d7a1272), and it passed the script. But each curator's update starts a run, so a version could have the mixture for as long as the release took to upload, and a killed command left it. |
| A hidden draft | Publishing makes a version and passes by protection, and drafts are closed to confined tokens. |
| One request with all files | Each way of sending a file would need a framing, and all imports' blank nodes would be in memory at once. |
| The node *holds* an import in its upload's job, and the release's command saves them all | **Chosen.** A held batch is not acknowledged, so no backup or history knows of it. A crash, a purge or a changed guard drops it, and the release gets 412. |

The cost is that the command then sends the whole release again. Dropped imports are still emptied just after the release, so a live version in between has one graph too many.

## Withdrawals
One command takes along the batch's twins, the imports that came with it, and the emptyings of imports that are needed again. The first version asked only the records who else needed an import, and only about the batch's own imports.
An independent test broke that in five ways: see [bugs/withdrawals-took-too-much.md](bugs/withdrawals-took-too-much.md).

**Twins stay.** To drop a draft's batch once its id is live would be simpler. But a draft that deletes a triple and then ingests a file with it would publish something else than it showed. So the twin is withdrawn at publication, unless an earlier change of the draft may undo it.
