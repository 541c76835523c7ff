# Layers and words outside the engine

Behaviour was to stay as it was, so the choices here are about reading, and the measure is the graph of imports between files.

## `consensus`
Following each import to the file that defines the name, 23 of its 29 files were in one ring. The cause was a single file: `handle.rs` defined
`Consensus` with its shared state, which every part needs, and also started every part. Around it, `lib.rs` held the error type and re-exported the handle,
and Raft's transport went through the node's general calls, so the lowest layer knew the highest.

- **A struct for each task, holding only the channels that it needs.** Signatures would then say who touches what. But most tasks read the leader, the
  copy of the catalog and the identity, so each would be handed much the same, and every line of the code that keeps acknowledged batches safe would change. Not built.
- **Keep one shared state, and move code without changing it** (ee4e7e1). The state and its accessors go below all that uses them, and `start` above.
  `raft/` answers its own messages through a function that finds the live instance, and no longer knows the node.

I took the second. No two files import each other now; `lib.rs` lists the layers. What it does not give: any task can still reach any field of the state,
and since the parts add methods to `Consensus`, the compiler would not object to a call upwards. `generate` had lost its ring in ab064b6.

*Seat* did not become *voter*, the obvious word. A voter is a node, in the API and the guides, and one node has many seats in its life, some of them
only learners. It is a Raft *instance*. Its file still ends in `.seat`, so that data directories stay readable.

## A node's errors
Repair, merging, erasing and the saving of batches returned HTTP's `Problem`, though most have no client. They now return `node::Error`, which says only
whether the catalog refused, the input was bad, something was unavailable or there is a bug (9fd5bb4). One function in `http/problem` gives each its status,
where five conversions in three files did. Files that hold request handlers still use `Problem`.

## Words
| was | is |
|---|---|
| seat, sitter, charter, standing | Raft instance, location, bootstrap configuration, end of a log |
| push, pulse, reign | heartbeat, its reply, the leader's state |
| lobby, stranger, visit, ration | unauthenticated connections, pending connection, client connection, quota |
| desk, ledger, sight, sighting | coordinator handle, an attempt's statistics, observation |
| briefing | an attempt's spec |
| the catalog's `Closure` | `ClosureFiles` |
| hope | cost estimate, the cheapest proof |
| the crate `faults` | `failpoints`; `faults/` is the fault suite alone |

*Night* stays in the generator and in tests of its data, where it means one night's batches. Earlier entries of this journal keep the old words.
