# The numbers of copies stayed low

**How it showed.** `consensus-copies-do-not-grow`, `storage-copies-stay-low-after-move`: nodes that had moved from one machine to three kept one copy, and
called nothing short. `consensus-batch-copies-frozen`: naming the copies of segments froze those of batches. Two `admin copies` at once lost one change.

**Cause.** Only a new member raised the numbers. And the HTTP route filled in the number that was not named from what it had read, and stored both as wanted.

**Fix.** `NameCopies` carries only what the operator named. The leader proposes `RaiseCopies` whenever the machines that answer it allow more, which also covers a
drain that is called off, and clusters that 0.2 left at one copy after a move. It counts those that answer, and not those on record: when a host is renamed,
the record shows two machines while its nodes come back, and the cluster would then wait for a second machine for good.

**Tests.** `copies_grow_when_members_move_apart_but_not_when_their_host_is_renamed` (consensus), `a_number_of_copies_that_nobody_named_goes_on_growing` and
`two_changes_of_copies_at_once_both_take_effect` (storage).

**Cost.** Two commands are added, at the end, so logs of 0.2 still read. A number that 0.2 has frozen looks like one that was named, and needs `admin copies`.
That let a [renamed host](copies-rose-with-a-renamed-host.md) raise the copies.
