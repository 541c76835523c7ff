# The first mends of 0.6: what was found, what it cost, and what is weak

A review of 0.6 (197bf4c5) left 193 reproductions of new bugs, 50 of them of the worst rank. This entry is the account at c5ff75f2. Each cause has [its own entry](README.md#mending-06).

## The bugs
| | found | mended | open |
|---|--:|--:|--:|
| the review: peers, scale and the engine | 16 | 13 | 3 |
| the review: sources, edits and corrections | 51 | 46 | 5 |
| the review: erasure | 38 | 37 | 1 |
| the review: restores and backups | 20 | 19 | 1 |
| the review: disks and shared steps | 22 | 17 | 5 |
| the review: queries, tables and clients | 46 | 31 | 15 |
| three independent tests of 0.6, of 33 to 51 minutes | 31 | 14 | 17 |
| three independent tests of the fixes, of 12 to 20 minutes | 25 | 18 | 7 |

None of the review's 50 is open. Eight of the erasure's scripts needed their scene changed to allow a refusal, which an independent test has reviewed.
**13 of the last 25 came from the fixes,** which is worse than the third of the time before. Nearly all were a fix that refused or kept too much in a case that its author had not pictured: mirrors with their own ETags, a partition called `_load_date=`,
a reason about somebody whom the source had dropped. Each took a reader some minutes to find. The mends of those, of the values of tables, of the engine's costs and of access have had no such test yet.

One mend was taken back: reasons were to outlive an erasure unless they named the person, but the search cannot find values that are already gone. So an erasure takes all reasons again.

## What it cost
Seconds from `tessera bench --triples 50M --nodes 6 --workers 4 --nights 2` on a quiet machine of 32 cores: the median and range of four runs of each commit, in turn. All answers were right.

| | 197bf4c5 | c5ff75f2 |
|---|---|---|
| ingesting | 1.30 (1.20 to 1.36) | 1.29 (1.25 to 1.32) |
| the first run | 3.70 (3.61 to 3.84) | 3.55 (3.45 to 3.75) |
| the first night | 0.60 (0.51 to 0.62) | 0.61 (0.59 to 0.63) |
| the second night | 0.56 (0.55 to 0.59) | 0.56 (0.52 to 0.58) |

That job has no dumps, filter, corrections or queries, which is where the mends are. These have not been timed at scale:
- Once a person has entries in the filter, each search of `erase` hashes the terms of all chunks.
- A dump that has an erased person with many blank nodes took 2.4 times the CPU of one without a filter.
- A look-up took 4 to 14% more CPU on shared connections, in debug builds.
- A patch of one row to a source of 1,000 graphs with names of 2 kB takes over a second.

## The older reproductions
Of the 401 that ran to an end, 390 pass. Two show known bugs of confined writers, and eight need the binary of 0.3 or 0.4.
`operations-late-settings-undo-newer` finds a proposal by its place in a packet, which has moved by two bytes. With `@ih,48` it passes. Seven did not run or end: those that need idle cores, and one of a large catalog.

## Tests that are weaker than they should be
- The model of writes repeats a publication with `--force` if it is refused for a new conflict, and does not judge that conflict. It sends no delayed requests, and lowers only two limits.
- The forked histories have no sources of quads, and no drafts. The cross of steps and bad nodes is not in `faults/`, and has no loss of power.
- Three of the adapted scripts of erasure no longer reach their first mechanism once the release is refused.
- The check of the promises had never drained a node: it sent an address for a number, and got 400. It does now.
- `copies::uploads_pass_over_a_node…` failed once under a load of 118, for an unknown cause.
- `stages::tasks_end_with_their_query_and_leave_room_for_others` failed in one of three runs of CI: a small spread query ran out of its 60 s beside an endless one. [It was a livelock](bugs/query-starves-beside-endless-one.md).
  With 24 copies at once and a limit of 20 s, it failed or was cut off on the binary of 0.6 as well as on this one. Those failures were not read, so they may be the load's.
- A test's bound on the archive's size had come to allow all that was sent, when folds began to keep one more release. Making the bound strict failed, since the archive may keep 2.5 times what is in use. The test now sends more releases.

## Leads
- A reasoning process reads `--secret-file` again when it starts, so a run hangs if the file has gone.
- A token for `urn:*` could end a source of quads by the name of its own graph, in 0.6. Not tried since.
- A source that sends only patches does not get a row back after a purge and a retirement. Seen once.
- With `--keep-lost-batches`, a release that one side withdrew and the other purged may leave a mixture.
- If purged masks hide all of a release's rows in one graph, a source of quads does not own that graph.
- A folder with only an empty `_temporary`, or with `_started_N` and no `_committed_N`, is mapped.
- Reads that return no bytes during an `erase` did not end within 100 s.
