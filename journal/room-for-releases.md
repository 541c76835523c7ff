# Room for releases, on disk and in memory

**The problem.** Uploads, folds and staging each judged the disk by itself. On disks of the advised size the nights stopped after a month with 40% free, a night of many changes never fitted,
and a few refused tries filled the disks for 12 hours. 48 sources at once took a node of 1 GiB to its whole memory.

## One estimate
`node/files/headroom` says what a night needs, and uploads, folds and staging all ask it.

- **Scratch counts as free** when an upload must leave room for a purge, since it is gone by then. `spill` counts the bytes of all scratch files. A chunk must of course still fit.
- **A covered release is no reason for a purge.** It goes once three more versions have come, which the refusal of the nights was preventing.
- **A fold needs the room for its result beside a night,** on the median node. It wanted three times the whole chain on the leader's disk, which was too much for small disks, and said nothing of the next night.

## Which staged files make way
| option | outcome |
|---|---|
| Drop a release when one of its files is refused | Not built. Under `--release` the other files are wanted for the next try, and so are all after a refusal that `--force` lifts. A sender that is killed is refused nothing. |
| Drop the earlier release of a source whenever another begins | Not built. Two that race would drop each other's files, although there is room for both. |
| Drop what has been idle for a minute when the disk is short | Not built. Among 200 nodes, a node's own files are idle for minutes while the others' come. |
| **Drop them only for lack of room, the least likely first** | Built. A disk that is short of a night's room drops what a later release of the source has followed, or is idle for 30 minutes. A full one drops all that was idle before the present release began. A part that waits goes only if it has been followed. |

A node that runs out of room while it compares gives up its files, and refuses that release for 10 minutes, or until it has a quarter more room. The first draft refused it in any case.
But when many sources come at once each would then be refused by all nodes, so a node refuses only a release that failed alone.

## Memory
A comparison now takes its share from the memory for uploads, by its rows, and waits for it. All leaders open their nodes in one order, so they cannot wait for each other.
**That was the wrong guess: it left 858 MiB,** and a timeline showed that most was taken while the files were staged.

| 48 releases of 2 million rows at once, on nodes of 1 GiB | peak, MiB |
|---|--:|
| comparisons wait for their memory | 858, 886 |
| and while the cores are busy, only a few files go on, so the others stay small | 695 |
| and each file and step has threads of its own | 412 |

The pool's 170 threads each kept the heap of the last piece that they had parsed: 580 MiB stayed after all uploads had ended. A thread that ends gives its heap back. That costs up to five thread starts for a file.
A fixed number of files at a time would have let slow senders keep the others out, so a file without a place goes on whenever a core is idle. These are single runs, on a busy machine.

## Left open
The closure keeps the terms of rows that went until a purge, as [dead-terms.md](dead-terms.md) says, and a closure that has grown past a third of the disks leaves no room for one.
Both need the dictionary to be collected, or a closure to be cleaned one partition at a time. Neither was tried here, and they stay in the known issues.

**Tags that are all kept outgrow the advised disks.** Five nodes, each with the disk that is advised for four, took nights of 2 million triples, with an erasure each week and a tag each month. One was lost after night 45.
Each tag that had outlived a purge took 25 bytes a triple, and each purge writes all of them anew before it frees any. With two tags and 13 of 79 MiB free, night 48's erasure ran out of room, and its attempts were repeated until the trial was stopped.
To mend that, a purge must free each tag's old files before it cleans the next. When each tag took the place of the last, all 100 nights passed.
