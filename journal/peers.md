# Giving the peers their best form

**The problem.** 0.1 was compared with one peer on one program, LUBM, and came out five times ahead. That said nothing about other rule sets, and
the peer's program held every fact in one relation of three columns. A comparison is worth something only if the peer's own users would accept the program.

**The choice.** [The suite](../benchmarks/README.md) (724eceb, b6c19fd) writes each rule set once, in a small Datalog, and generates Notation3 and each peer's
language from it. Programs written by hand for each peer would be four texts for each workload, free to drift apart. Generating the peers' programs
from Notation3 has nowhere to say "project here", nor any relation of three columns. The one hint in the notation is a bracket, which tessera never sees.

**What the form is worth.** Soufflé at a1303be3c, compiled, in CPU seconds on one core of a busy machine. Runs of one program differed by up to half.

| | as written | plans and `eqrel` | tries | all of them |
|---|---|---|---|---|
| `closure-grid` | 11.1 | 12.2 | **1.2** | 1.6 |
| `andersen` | 9.2 | 15.9 | 3.9 | **2.8** |
| `cspa` | 10.3 | 12.1 | 5.1 | **2.7** |
| `equivalence` | 3.8 | **0.02** | 0.8 | 0.04 |
| EL classification of Galen | 12.0 | **7.7** | 57 | 22 |
| `tiny-first`, nearly all loading | 6.4 | **5.2** | 14.9 | 13.8 |

No form wins everywhere, so the suite runs all four. No peer does either: Nemo, which intersects all atoms at once, finds `triangles` in 2.2 s where Soufflé takes 20
and FlowLog 28, and takes 79 s over `andersen`.

**Wrong guesses.**
- That B-trees with good plans were Soufflé's best. With only those, 0.1 seemed to be ahead on `closure-grid`, `closure-random` and `cspa`. Against tries it is behind on all
  three, by six times on the grid, and in eight times the memory.
- That starting each join from the new facts always helps. With B-trees it slowed `andersen`.
- That OpenMP costs Soufflé much on one core. Without it `closure-random` took 8.0 s for 8.5, and `andersen` 8.8 for 9.7, which is within the noise here. `star`, which is mostly
  loading, took 3.9 for 6.0. The suite uses Soufflé's own compiler flags.
- That Nemo's "data import" is its loading time. It was 4.2 s for Galen's 140,000 rows. A program that reads the input and uses none of its columns takes too little, because Nemo
  then skips them. The suite joins each input with an empty relation.

**Checking counts paid at once.** FlowLog (6c111b7) ends `reach-path` after 65,535 rounds with no error and a third of the answer.
