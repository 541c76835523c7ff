# A newcomer's first day, and a curator's week

Before releasing 0.2 we used f62ce1d as a stranger would: from the documents, in a fresh clone with no `../shared`, on 2 cores.
No answer was wrong. One example did not show what it said, and three messages misled.

## The documents' commands
The README's two commands work, and so do `cargo install`, `pip install`, `pip wheel`, `pytest`, `cargo doc` and `deploy/check`. The tutorial gives the answers that it prints.

| | |
|---|---|
| run as printed, with files and version numbers of our own where an example invents them | the commands of the README and of `docs/`, but for those below; all 40 workloads of the benchmarks, and the ten that negate or aggregate |
| scaled down | operations, on four nodes of one machine, with backup, salvage and restore; the generator's table of nights, `query-load` and the benchmarks' query scripts, on a million triples; `many_updates.py`, with 600 updates; of the fault suite, `partitions --seed 7` and the checker's own tests |
| not run | Docker, Kubernetes, systemd, S3, a `SERVICE` request to UniProt, and the benchmarks' peers; restoring a lost history; the tutorial's `curl`, whose file came from that commit by git |
| left to other checks | `.ci/run`, `cargo test --workspace`, the other fault commands, `fuzz/run`, and the tests in `docs/testing.md`, of which we checked only that they exist |

## The week
We took three OBO ontologies that tessera had not seen, as their editors keep them: an `-edit.owl` file with a catalog of imports. The rules were
`owl-el` and `owl-rl` with `consistency`, on three nodes. The people were invented, except for an author whom PCO credits.

| step | with the command: OMRSE | from Python: GENO, then PCO beside it |
|---|---|---|
| load | v2021-03-05 and its 13 imports | v2022-08-10 and its import. Two imports of PCO 2021-05-03 are not in its repository, and were named as not found |
| replace | by v2021-04-21: only the four changed files were saved, and a dropped import was emptied | by v2023-10-08 |
| see what changed | 178 triples came, and 126 went | 64 came, and 43 went |
| correct a triple | a label, by one update | the same |
| find a contradiction | none of the three has one, so we added an axiom. The report named the root of 7 unsatisfiable classes, the proof had that axiom among 8, and withdrawing it mended all | the same, with 17 classes, found by a query |
| erase a person | with an alias and an address: 7 triples, and nothing was left in an export | the same; and the author, by her ORCID |

After each load and replacement of OMRSE and GENO, `verify` passed with the fingerprint of `tessera reason` on the same release. On the later
release of all three, the reference reasoner has the same fingerprint as the engine.

## Mended
An earlier pass led to f553600, a1a7803, 9d2aae9 and c79f8c5: well-known prefixes need no declaration, numbers and URNs can be explained, Python can trust a
folder of imports, and only imports that are missing are listed as ignored. This one led to a57d4ad and 009b66a:

- Straight after an update that made 7 classes unsatisfiable, `tessera status` showed the new version and no contradiction, since they are counted a moment later. It now says so.
- For an unknown prefix, `erase` and Python advised `--prefix`, which only `explain` has. And `erase` advised a `backup` command that lacked its place.
- The example of `--plan` printed no plan, since its rule matched nothing without `owl-horst`.
- PCO has its author's ORCID 14 times as an IRI and 10 times as a string. `erase` of the IRI leaves the strings, and reports success. The guide now says how to find and erase them.

## Still awkward
- `erase --yes`, and so Python's `erase`, purges even if the name is misspelt, with only a warning. That lets an interrupted `erase` be repeated, but it also makes earlier withdrawals final.
- Ingesting the same file again brings an erased person back, without a warning.
- `tessera update` does not mention the contradictions that it causes. `tessera report` does.
- The prefix `:` keeps the meaning that the first file gave it, which is usually the ontology's and not the curator's. Queries and updates know neither a file's prefixes nor OBO ids, as `explain` does.
- When a command has declared prefixes for a query, the column of an error in its first line counts those declarations.
- Only the proofs of `owl-el` have labels. Those of other rules are a wall of OBO numbers on the command line.
- A `diff` across a purge says that the changes "are no longer kept", and not why.
- Python's warning of a missing import points at a line of the package, not at the caller's.
