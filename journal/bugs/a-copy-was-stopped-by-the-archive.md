# A copy of a cluster took its original's archive for lost history

**Found** by two independent tests of the operator's tasks. A cluster on copied disks, with addresses of its own, said "has lost batch" once the original had archived anything since. `admin archive --off` was then refused.

**Cause.** The archive is compared before it is claimed, so that clients need not wait for the claim. Only the claim looked at the addresses.

**Fix** (`backup/archiver/claim`). If the archive is ahead, and was last written from other addresses, the cluster raises no alarm. It waits and asks: `--off` if it is a copy, and `admin archive PLACE` if it has moved. The alarm follows the second answer.

It cannot simply go on, so `storage-copy-behind-the-archive-waits` stays open. Production on new machines, from old snapshots after a fire, looks the same, and would serve an old version in silence.
To ask whether the original is alive, the copy would have to overwrite its claim. That could shut out an original which is restarting just then.

**Test.** `clones::a_copy_that_is_behind_the_archive_asks_whether_it_is_a_copy`.

**Cost.** One command for the copy, and one more than before for a cluster that has both moved and gone back.

## A copy at the same addresses (not mended)
A later independent test ran the copy in a network of its own, at the original's addresses. It raises the alarm, which loses nothing (`storage-copy-at-same-addresses-raises-alarm`).

The only sign left is that a live original objects to a claim. But so does the other side of a real fork, and there the alarm is right, while a wait would refuse the restore that ends it.
Every real alarm would also come five seconds later. So this was not built.
