# Rules, queries and options written to hurt

The random tests draw small cases, so they show that answers are right and say nothing about cost. These were found by reading
the code and then trying the binary, on a busy 32-core machine. No wrong closure was found: 600 random graphs with vocabulary
in every position agreed with the outside oracle.

| input | before | now |
|---|---|---|
| A rule with two unrelated schema atoms, 60,000 triples | their product was built on every worker: abort at 9 GB | only atoms reachable from one subject are schema |
| A rule with an atom that only has to exist, 200,000 triples | stopped after 25 s | such an atom takes one match |
| Two rules of 15 atoms that differ in one | comparing them was stopped after 25 s | rules of over 8 atoms are compared as written |
| `--workers 1000`, one triple | abort at 9 GB; 300 took 2 GB | at most 128, or one for each core |
| `--memory` with few open files allowed | failed | the limit is raised, as a node does |
| A 100 kB prefix or subject, used 10,000 times | over 1 GB each in the parser; a node of 512 MiB reached 5 GB | refused before parsing |
| 1,500 regular expressions in one filter | 1.3 GB, and past its time limit | four in a formula, the rest one by one |
| `REPLACE` with `.*[^A-Z]\|[A-Z]` on 100 kB | still running after 15 s, with a limit of 2 s | refused over 64 KiB |

## Choices
The alternatives were only reasoned about.

- **CONSTRUCT remembers hashes within the query's memory**, and fails beyond it, where it used to forget and repeat itself.
  Spilling to disk would lift the limit; instead, a plan that cannot repeat a row remembers nothing.
- **A subquery keeps its hash join, and fills the table on demand.** Passing it the outer rows would break its scoping and its
  groups. Passing it the distinct values of the variables that it always binds does not. Each value is evaluated once, so a hub
  among them is not counted again for each batch.

## Still costly
- An atom with a free predicate is looked up under every predicate of its partition. With 200,000 predicates and as many
  subjects, `{ ?s a :C . ?s ?p ?o } => ...` was stopped after 25 s. Curing that needs a third order.
- Schema atoms are mirrored on every worker whatever `--memory` says, and a rule over reified statements makes all of them schema.
- One search of a regular expression cannot be interrupted. Its worst case has since been bounded (`sparql/regular.rs`).
