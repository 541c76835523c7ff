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

## A second pass
**`node`'s rooms** (da16c22). `ingest` and `run` each had their routes beside their work, so both imported axum and `Problem`, and `ingest` called into `http` and `run`.
The routes are now in `http`. `files`, `ingest`, `run` and `salvage` know nothing of HTTP, and `ingest` and `run` nothing of each other. One thing changed for clients: a request with
both a bad id and a bad `Content-Type` now gets the 415, and not the 400. `read` still has its routes beside its work. `node` is still one crate, since `Node` holds
`read`'s state and every part takes the `Node`.

**Rings of imports**, in files, by following each `use` to the file that defines the name:

| crate | before | after | what is left |
|---|---|---|---|
| `node` | 9, 3, 2 | 8 | `Node` and the parts of `read` |
| `rdf` | 8, 4, 2 | none | |
| `consensus` | 3 | none | |
| `cli` | 3, 2 | 2 | `ingest`, and the file with its methods about ids |
| `catalog` | 30 | 30 | see below |

Nearly all came from a `mod.rs` that both defined what its children share and called them. The shared part now has a file of its own.

The catalog's ring stays on purpose. Each file has one subject, such as batches, with its records and the commands that change them, and `Catalog` holds the records of all.
Breaking the ring takes two files for each subject, and whoever checks an invariant would have to read both. Eight of the 30 are the simulation, which only tests compile.

**`peer` stays off hyper and tower.** They could replace its pool, its frames and its table of handlers, about 150 of its 1,000 lines. But its greeting, its quotas, its throttle, and
handlers that outlive their callers would each need an adapter, and the dataflow's blocking streams could not use them at all. They are also slower. An echo of 200 bytes on loopback, with
both ends on one thread, took 7.7 µs of CPU time through `peer`, and 12.2 µs through hyper's HTTP/1 server and hyper-util's pool (medians of three runs of 200,000 calls). A small query makes two or three such calls.

**Repeated code.** A search for runs of six equal lines found only the `--json` and connection arguments of the commands, and tables of test cases. They stay.

| was | is |
|---|---|
| `Conduct`, roll call | `AttemptTracker`, pinging the nodes |
| the coordinator's `Suspects` | `AvoidedNodes`; a suspect is a triple |
| `Keeper`, `Intake` | `InstanceLogs`, `Uploads` |
| three types called `Shares` | `MemoryShares`, `ChunkShares`, `PartitionShares` |
| the *coordinator* in `tessera status` | the leader, as everywhere else |
