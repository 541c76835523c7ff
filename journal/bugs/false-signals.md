# Signals that misled operators, and two limits that were wrong

**"Waiting for `tessera init`" in a network cut** had two causes. A node that could not even call itself had no observations, and "all of them are of no
cluster" was true of none. And the last reason for waiting was never cleared, so a node that had been ready since its creation gave that one at its next delay. Now a
member that hears no leader says that it has no quorum, in the place of whatever error its last call had. One that is merely without its voters names them, and no longer advises a salvage.

**`tessera_ready`** had the first of the four conditions of `/readyz`. It now calls the same function, for three seconds at most.

**`TesseraVersionOld`** measured the age of the last version, and not of the wait. So it fired on a new cluster, and on the first change to an idle one. A
metric for the oldest waiting change would be exact, but withdrawals have no time, and restored batches an old one. The rule now has `for: 26h`.
`TesseraRunStalled` had the same fault, and also fired on a cluster that always has some short run in progress.

**The memory limit** was read at the root of the cgroup tree only. `sysinfo` 0.39 and 0.40 can read a process's own group, and I meant to upgrade. But by the source of 0.39 it finds no
limit if that group lacks the memory controller's files, although an ancestor has one. So the files are read here, in 15 lines. `memory.high` counts too.

**S3** gave each request 30 seconds in all. Eight chunks of 19 MB on 20 Mbit/s failed after three minutes, and now take 62 s. A limit on silence alone was not enough,
since the client counts the sending of a body as silence. An hour for every request would hide a server that hangs. So there are two clients.
