# A review of the engine, after hubs, records and leaps

Hub subjects, records, leaps, the courier and the header's patch were written side by side, and had not been tested together.
Someone who wrote none of them read them at 59c503a and tried to break them.

## Found
- **A wrong closure** (fixed in 6aa05ce). When a worker's allowance runs out it gives up a look-up, and the mirror stops following
  that hub, but keeps what it has. If equality then replaced the hub, the retirements never arrived. Once the other end of such a
  triple became a hub in the same job, the mirror answered with it: 852 lines where 702 are right. It was found by reading; the
  random suites had passed with it. Now a merge drops the replaced hubs' triples from every mirror.
- **An explanation that never ended**, and took about 1 GB a second. When a predicate became the same as `owl:sameAs` in the middle
  of a forward round, later rules of that round took its triples for equalities before they were links, and a link came to rest on
  itself. One of 800 new random cases showed it. Now a round reads the rules' constants once, at its start.
- **Not fixed:** of 2,400 further cases, four had not been explained after 90 s (seeds 801241, 801325, 801882 and 801923; also
  slow before that fix). They stay under 60 MB, and spend the time in the forward joins, which have no limit on their work.
  [They are explained now](bugs/proofs-of-long-bodies.md).

## Held
- 3,600 new random cases (nights, resuming, long chains) with the first fix, in a copy changed to use up to four processes over TCP,
  blocks of six entries and more budgets, and in a third of its settings to sort almost nothing at once. That copy also passed 2,500 new
  seeds of random queries and 800 of random audits.
- Two graphs of five nights on three nodes, with four hub subjects that get merged, a renamed predicate and a path of 400 edges;
  two kills a night; 3 GiB and 256 MiB a node. All ten fingerprints, both last exports and the queries by hubs matched the reference.

`verify --sample 200` of one of these, 3.6 million triples, was only half done after five minutes, where `--sample 0` took 34 s.
The machine had a load of 100 to 290 and proofs yield the cores, so this says little. It was not pursued.

## Tests that had been loosened
| test | verdict |
|---|---|
| `shipped` up to 1.25 times `derived` | Stands. It now counts records and sets, and a set of four for one subject is the worst case. |
| the hierarchy's cost, with leaps off | No longer covered the default. It now also runs with leaps, which may repeat at most 465 triples. |
| `1<1+…&&2>1` refused earlier | Stands. It is still refused, and a new case reaches the old limit. |
| a quadratic `REPLACE` no longer refused | Stands. The limit is gone, and a new test shows that it can be stopped. |
| `faults/` | Only additions; the existing scenarios keep their sizes, limits and seeds. |
