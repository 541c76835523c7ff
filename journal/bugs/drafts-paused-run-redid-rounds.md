# A draft's run that had given way redid 19 rounds

**Found by** [the check of the promises of 0.4](../promises-of-0.4.md), once. Two disks were gone, and a third node lost packets.

**What we tried.** Two endless runs took turns on four nodes, while six disks were wiped one after another, each once the last had been made good. None of 14 attempts went back more than two rounds.

**Likely cause.** A paused run keeps its checkpoint, whose files are repaired like any others, and its coordinator waits for their holders as that of a live run does. It gives the checkpoint up only if no copy of some segment is within reach.
Three faults at once can take both copies, and a live run then begins again too. That release could also [restart the run for a repeated request](drafts-one-crash-restarts-the-nights-run.md), which has been mended.

**No fix.** We found nothing that is particular to drafts. A report now says why a checkpoint was given up.
