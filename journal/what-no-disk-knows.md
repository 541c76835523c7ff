# Losses that no node can notice

Two known issues say that old disks can lose acknowledged batches. This is what could be mended of them, and why the rest cannot.

## One old disk of a node that is its own only seed
Such a node refuses to grow, so the case needs its settings to go back together with its disk, as with the image of a virtual machine. It then founded a group at once.
With the three other nodes running, 0.4 answered from the old version in 4 tries of 4, after absences of 0, 1, 4 and 20 s.

It now waits one second for a call, and gave the latest version in 4 of 4. Five seconds, as for other small groups, would leave more slack, but every restart of a cluster of one pays it.
The test is `a_node_whose_seeds_are_as_old_as_its_disk_leaves_the_others_time_to_call`.

If no other node can call in that time, its disk, settings and network are those of a cluster of one that never grew, which must start unattended. The alarm then comes with the first call.

## Every disk that knew of a batch goes back
The disks are then, byte for byte, those of a cluster that was stopped before the batch came. That cluster must serve, so this one does too. Only a witness elsewhere can tell them apart.
The archive is one, and a restart now [waits for it](bugs/a-timer-stood-in-for-the-archive.md). It cannot be on by default, since only an operator knows a place that does not go back with the disks.

## All copies of a file go
What is on no disk cannot be computed. What could be done was to look harder before saying so: in [damaged packs and the files from before a seal](lost-packs.md),
in [the archive for sealed records](bugs/sealed-records-were-not-refilled.md), and [again later for a tag](bugs/a-tag-went-with-one-bad-reading.md).
An earlier version could in principle be computed again from its batches, unless a purge or an upgrade has come since. That was not built.

## The archive trails
To close those seconds, each write would have to wait for the archive. A place that hangs would then stop all writes, and trouble with the archive must only make it fall behind.
To wait only while the archive is well would promise nothing, since the same fire may take its link first.

## A salvage of old disks alone
Take two clusters that are alike until their disks are copied. One then burns. The other withdraws a batch, purges, and burns. `salvage` is given the same bytes for both, and must give back that batch for the first.
A purge cannot reach a copy that is offline. It could destroy a key, if chunks were encrypted. But a key on the disks is in the copy too, and a key elsewhere is a witness like the archive, whose loss would lose everything.

Any witness is used: one newer disk, [the archive](bugs/a-salvage-missed-later-changes.md), or a later backup in the same place. `--last-seen` is none, since the manual says to give a higher number if in doubt. So `restore` only warns if it is above the salvage's last version.

## Chunks of an upload that the old catalog knew
This was first thought impossible, since every power cut during an upload leaves the same chunks, byte for byte. But a file is more than its bytes, and it [has been mended](bugs/an-upload-across-a-rollback.md).

## Clocks between the sides of a fork
Two changes that knew nothing of each other have no order but that of the clocks. Yet a restore can tell that they are such changes, and [now asks](bugs/clocks-decided-between-forks.md).

## Checked again for 0.6
| issue | does the argument hold? | what was done |
|---|---|---|
| The archive trails | No. It declined a price. | [`admin archive --wait`](waiting-for-the-archive.md) |
| Every disk that knew goes back | Yes, without a witness. | Under `--wait` the archive is a complete one. |
| All copies of a batch go | Yes. | The same. |
| Both copies of a segment go | No: earlier versions could be computed again. But no input is lost, the answer is a plain 410, and promise 4 covers one machine. | Stated as a limit. |
| A salvage of old disks | Yes. But that the command cannot tell is no reason for it to say nothing. | It refuses. |

`salvage` now needs an archive that vouches for the disks: one that it can read, whose last backup is sound and of the same cluster. A cluster that leaves its archive says so in the claim there, since that archive would otherwise vouch for
disks from before any later purge. A way out must not wait for a place that hangs, so each leader tries every former archive until it has the note. That also reaches those that 0.5 left.
If the place is never writable again while the cluster lives, its files and the old disks are exactly those of a cluster that died at that moment, and nothing can tell.

Asking only when the disks name an archive would have spared the clusters without one a flag, and those are the very ones at risk. `--partial` accepts the risk too: it has always accepted disks that are *known* to be old, and the runbook for lost history has it.

So every salvage without an archive needs `--accept-old-disks`. That ends the scenes of these outside scripts until they pass it: `history-salvage-drops-versions-after-restore`, `storage-new-cluster-wipes-unsalvaged-disk`,
`storage-salvage-takes-restore-for-fork` and the independent check of the promises. `storage-acknowledged-in-two-histories` and `storage-spoilt-chunk-write` skip a step without it.
