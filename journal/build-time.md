# What a release costs to build

The README's first command took 30 CPU minutes at 29ef0f3, and the aim was half, with no loss of speed. **It now takes 71% of what it did.** Half was within reach only by making small
queries a fifth dearer, so it was not taken.

## Where the time went
A cold `cargo build --release -p tessera` at 94c1c16, with each call of the compiler timed, took 1,371 CPU seconds:

| | CPU seconds |
|---|--:|
| the binary, which is all link-time optimisation | 645 |
| `node` | 131 |
| `cli` | 87 |
| `consensus`, `engine` and `query` | 37, 35 and 32 |
| about 300 dependencies | 292 |
| C code, most of it zstd | about 50 |

I had expected duplicate dependencies to matter. There are 18, nearly all of a second or two, and our libraries choose them. The binary's symbols showed something else: 40 MB of code, 22,932 copies of
`drop_in_place`, and openraft's main loop three times. An `async fn` is compiled in the crate that polls it. `cli` awaited the node's one entry point, which awaited that of `consensus`, so each
compiled much of what lay below it again. And every one of a crate's 16 codegen units has its own copy of each inline function that it uses, all of which link-time optimisation optimises once more.

## What was tried
Builds ran side by side on a virtual machine of 32 cores, which makes each dearer than it is alone. So compare only within a table. These six all have boxed futures at the two entry points (dd4aa2e).
"For size" is `opt-level = "s"` in `node`, `consensus`, `catalog` and eight or nine smaller crates.

| link-time optimisation | codegen units | for size | CPU seconds |
|---|--:|---|--:|
| thin | 16 | no | 1,718 |
| thin | 16 | yes | 1,578 |
| none | 16 | yes | 1,453 |
| none | 1 | no | 1,382 |
| thin | 1 | yes | 1,300 |
| none | 1 | yes | 1,154 |

With more dependencies optimised less, the last came to 57% of the old build: 969 s against 1,708. `opt-level = 1` was dearer than `"s"`, and 2 in place of 3 saved 2%.

But I had taken `node` and `consensus` for code that only waits. Under 2,000 small queries a second, the nodes used 21% more user time when those two were optimised for size. A profile showed no
one function to blame. With only `consensus` and `catalog` so, and `node` at level 2, it was 7%, for a build 6% cheaper. So all three stay at level 3.

## What was kept
Boxed futures where a call reaches much of another crate, one codegen unit, no link-time optimisation, less optimisation of 16 crates that no run or query spends its time in, and zstd without its old formats.
The same commit was built with and without these:

| | before | after | after, with thin link-time optimisation |
|---|--:|--:|--:|
| the build, in CPU seconds | 1,560 | 1,113 | 1,327 |
| the same, in seconds on 7, 6 and 6 cores | 255 | 287 | 303 |
| `andersen`, in CPU seconds | 2.09 | 2.17 | 2.05 |
| `closure-random` | 2.37 | 2.36 | 2.28 |
| `cspa` | 1.56 | 1.57 | 1.56 |
| `same-generation` | 1.11 | 1.09 | 1.10 |
| `triangles` | 1.12 | 1.08 | 1.04 |
| `clique-4` | 0.33 | 0.34 | 0.37 |
| `cycle-4` | 0.88 | 0.69 | 0.70 |

| user seconds of three nodes, on 5 million generated triples | before | after |
|---|--:|--:|
| ingesting | 2.2 | 2.2 |
| a run | 7.4 | 7.4 |
| 12,000 small queries | 14.2 | 14.2 |
| an export | 8.9 | 8.5 |
| a join with groups | 21.0 | 20.0 |
| 2 million rows of an answer | 16.7 | 16.1 |

Speeds are medians of three, and single runs differ by 5% or more.

**The price** is that a crate is now compiled on one core. `node` alone takes some three minutes, so with many cores the build is a little slower than before. To try changes in a release build, set
`CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`. The next step would be to split `node` in two: reading and the HTTP server at level 3, and the rest for size. The two would also compile side by side.
