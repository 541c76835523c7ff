# The catalog in six parts

**Problem.** `Catalog` had 58 fields and 86 commands. Any of 61 files could write any field, and `state.rs`, `lib.rs` and `command.rs` were the
three most edited source files. The write path, the engine and the control plane were about to be changed side by side.

**What the compiler found.** The fields were first moved into parts by a script, and made private. Some 1,400 uses were then rewritten from the compiler's errors.
That left about 70 places where one part wrote another's fields. So the real coupling was small enough to name:

| written by other parts | operations in its `edits.rs` |
|---|--:|
| runs: mostly the records of versions, by restores and sealing, and the live slot, by a draft's publication | 16 |
| drafts: the closures that live runs make for datasets and purges | 6 |
| files | 5 |
| inputs | 4 |
| settings | 4 |
| members | 0, once the four functions about erasing had moved there |

## Choices
**Six parts, not five.** The review proposed members, files, inputs, runs and settings. Drafts have both changes and runs of their own, so in either part they would have
written the other's fields throughout. They are a part.

**Functions stay on `Catalog`.** Nearly every command reads three or four parts. Moving them to `impl Inputs` would have meant passing those along by hand. A function
now lies in the module of the part that it writes, and Rust's privacy keeps it from writing another. Reading is not restricted.

**The stored record stays flat.**

| option | why not |
|---|---|
| `#[serde(flatten)]` | Between nodes fields go by position, which it cannot do. On disk it would buffer the whole catalog a second time. |
| nested on disk, and convert formats 13 to 15 | It needs a frozen flat copy of the struct, and a field could never again move between parts. |
| one flat struct in between, with `from` and `into` | It must see all private fields, and every new field would edit it: the old collision. |
| **each part lists its stored fields, and one visitor serves both encodings** | 110 lines of plumbing in `stored.rs`. Chosen. |

The list destructures the part without `..`, so a field that is not stored does not compile. The real directories, backups and archives of 0.2, 0.3 and 0.4 in the tests opened unchanged.

**Commands are nested,** as `Command::Inputs(InputCommand::SaveBatch { .. })`, and are written with `.into()`. That changes the log's entries, which no other release replays anyway.

## What is not clean
- Tests of other crates build catalogs that no command can, such as one that an old release left. They use `stage_*` functions, which are public and hidden from the docs.
  A cargo feature would have kept them out of the product, but would compile everything above the catalog twice.
- `runs/edits.rs` is the longest list. Most of it is the history of versions, which belongs with the batches. That is for the single chain of commits to mend.
- `draft_mut`, `dataset_mut`, `run_mut` and `lost_mut` still hand a whole record to another part.
