# One job and one direction: `node` and `query`

[The last account](readable-code.md) left two things undone here. `node` held storage, runs, reading and HTTP in one crate, and 32 of the 78 files of `query` were one ring of imports.
Behaviour was to stay as it was.

## `node` is six crates
- **Keep one crate, and order its modules.** That had been tried twice, and a ring had stayed: nothing but a reader would notice a call upwards.
- **Crates, each with only the state that it needs.** Then `Node` would go too, and every function that keeps a batch safe would change its signature. Not built.
- **Crates around a thin `Node`** (95ba3d4). It keeps what all need: the settings, the network, the catalog and the files. `ingest`, `run` and `read` each own their state,
  and none can import another. `http` sits above the three, and `server` starts them.

I took the third. The one call upwards that is real is that erasing must stop the readers of old versions. It goes through a trait with two methods, `files::Readers`.
`Problem` is now private to `http`, so the compiler shows that nothing else uses it. `read` gives an `Output`, which is whole or a stream, and knows no status.

## `query` has one direction
Each of its files held a request, the owner's answer and the reader's loop, while one enum named all requests. So they were one ring, and `sparql` was in it too.
Now the order is `request`, `owner`, `shards`, `closure`, then `diff`, `report` and `sparql` (ba5d8a1). The price is that one feature, such as counting, lies in three files.
It is worth paying here, since the two sides run on different machines, and `owner/` now shows all that a peer can make a node do.

The catalog has the same shape, but no such sides. There the coordinator and the simulation left the ring (67a36bd), and the 16 subjects stay [on purpose](layers-and-words.md#a-second-pass).

## Rings of imports
In files. Each `use`, and each path such as `tasks::run`, is followed to the file that defines the name. Earlier counts left out the paths, and so were lower. No count sees calls of methods.

| crate | at b31b6f9 | at 74d065d | what is left |
|---|---|---|---|
| `node` and its parts | 40 | 3 | a query runs some of its tasks itself, and a task is supervised like a query |
| `query` | 32, 10 | none | |
| `catalog` | 30 | 16, 7 | the state and its subjects; the simulation, which only tests compile |
| `engine` | 60, 3 | 6, 6, 4, 3, 3, and four of 2 | |
| `proof` | 11 | none | |
| `rules` | 15 | 15 | |
| all others | 10 rings of 2 to 5 | the same | |

## Lines of Rust
Comments, blank lines and inline tests are counted. "Tests" is everything in `crates/` outside `src/`.

| crate | 0.1 (adaa883) | 29ef0f3 | 74d065d | e3b520d |
|---|--:|--:|--:|--:|
| engine | 5,560 | 12,814 | 17,537 | 17,593 |
| query | 6,230 | 9,623 | 13,742 | 13,746 |
| catalog | 4,047 | 5,777 | 6,460 | 6,470 |
| rdf | 2,286 | 5,778 | 6,016 | 6,018 |
| cli | 3,516 | 4,255 | 4,878 | 4,878 |
| proof | 2,267 | 2,632 | 4,803 | 4,841 |
| consensus | 3,424 | 4,546 | 4,764 | 4,764 |
| read |  |  | 4,542 | 4,542 |
| store | 1,754 | 2,866 | 3,679 | 3,728 |
| rules | 649 | 1,372 | 3,356 | 3,366 |
| run |  |  | 2,945 | 2,974 |
| generate | 1,719 | 2,768 | 2,768 | 2,768 |
| http |  |  | 2,657 | 2,657 |
| expression |  |  | 2,387 | 2,433 |
| node | 7,652 | 10,745 | 2,261 | 2,281 |
| conformance | 717 | 1,722 | 2,185 | 2,192 |
| ingest |  |  | 1,501 | 1,501 |
| reference | 454 | 751 | 1,036 | 1,055 |
| peer | 1,001 | 1,008 | 1,014 | 1,014 |
| client | 736 | 794 | 904 | 904 |
| api | 459 | 689 | 831 | 831 |
| testkit | 463 | 464 | 560 | 560 |
| sandbox |  |  | 552 | 552 |
| python |  | 287 | 302 | 302 |
| oxiri |  |  | 102 | 102 |
| server |  |  | 79 | 79 |
| failpoints | 73 | 77 | 77 | 77 |
| **all** | 43,007 | 68,968 | 91,938 | 92,228 |
| tests | 8,790 | 15,021 | 20,105 | 20,204 |

## What was deleted
I aimed at 1,000 lines fewer in `query` and `node`, and missed: they have about 500 more than at b31b6f9, of 27,200. New files need headers and imports, and new crates documented interfaces.
There was little to take away. A search for runs of five equal lines found no repeated logic but the counting of aliases, and no public item was unused. These did go:

- Seven loops that took partitions through their pages, for one (`query/closure/pages`).
- Five ways to set up a search for single patterns, for one; three functions from a pattern to its entries, for one; two counts of aliases, for one.
- Three ways to make one call to each node and put the replies in order, for one (`read/scatter`).
- Two dependencies.

None of this was timed. The tests that bound a query's round trips and bytes pass with their figures unchanged.

| was | is |
|---|---|
| `Line`, `Way`, `Trial`, `Home`, `Facts`, `Size`, `Relation` | `PlanBuilder`, `JoinMethod`, `StepCost`, `Locality`, `Statistics`, `Cardinality`, `CostEstimate` |
| wave, stretch, folded, told apart, leading | fetch, range, aggregated, maybe decoded, top k |
| `Program`, `Output`, `Shape`, `Held`, `Rationed`, `Cutter`, `Sought` | `CompiledQuery`, `QueryForm`, `ResultKind`, `Reservation`, `LimitedShards`, `StagePlanner`, `WordMatcher` |
| three types called `Sizes`, two each called `Candidates`, `Match`, `Search` and `Stage` | each has a name of its own |
| `Reading`, `Through`, `Access`; a place, a turn | `VersionReader`, `ParentNode`, `ReadGrant`; a permit |

Names such as `Plan`, `Step`, `Row` and `Join` stay in both `query` and `engine`, where they mean the same. Some small types still share a name with an unrelated one in another crate, such as `Place`, `Source` and `Value`.

## Wrong answers that were mended first
Each has a test that fails without its change.

- **`RAND()` in an `OPTIONAL` or `MINUS`** was called for each outer row (484bb3e). Such a group is now evaluated alone and hash-joined, however large it is.
  Inside `EXISTS` a nested group must see the tested row, and still calls it for each row that reaches it.
- **A rule's regular expression that was too large** matched nothing, and a text of over 16 MiB was a mere SPARQL error (de10061). Both now fail the run. Two tests had expected the old behaviour, and were changed.
- **`[]` passed for an empty ontology** (af3ee96).
- **A query that could not spill** while a node was down got 422, and not 503 (0b6ce21).

A hash join also compared all pairs of rows if these left a shared variable unbound. It now has an index for each set of variables that the probing rows bind, up to four (c2891b4).
On 6,000 rows against 6,000, the evaluator had passed its check of the time limit 35,231 times; the test now allows 580. `FILTER(?k = ?j)` on two computed values still compares all pairs:
the planner would have to make each side a subplan, and [the guide](../docs/guides/querying.md#speed-up-a-slow-query) says how to write it as a join.

## Later: a last reading
Someone who had not seen the code read the guides, the crates' front pages and the module headers of `engine`, `store`, `proof`, `query` and `rules`. About 30 passages and 55 headers were rewritten.
Two statements were out of date: a column of the rules' costs that no longer exists, and that a run can fail in only one way. Comments on single items were not read through, and many in `engine` are still terse.

The rings of imports were counted again, now also through re-exports and paths such as `policy::place`. That found some that the table above misses. Moving a few items, unchanged, shrank them:

| crate | at f62ce1d | at e3b520d | what is left |
|---|---|---|---|
| `catalog` | 25, 7 | 16, 7 | as above; the policies are now outside |
| `engine` | 7, 6, 4, 3, 3, and seven of 2 | 7, 4, 3, and six of 2 | the three larger ones are in `plan`. In the largest, a template holds operators and an operator holds a template's atoms |
| `store` | 10, 2 | 5, 2 | the files of `sorted_run`, which are one data structure |
| `read` | 3 | 3 | as above |
| `cli` | 3, 2 | 3, 2 | a module and its children |
| `ingest`, `peer`, `sandbox` | 2 each | 2 each | |
| all others | none | none | |

No public function or constant is unused: each was marked as deprecated for one build, to see which ones nothing warned of. A search for six equal lines in all that came since 29ef0f3 found one helper
of tests to merge. The rest were lists of fields, and the commands' `--json`. Within a crate, only each command's `Args` and two aliases called `Result` still share a name.
