# Planning a query again

## The problem
A plan had stopped depending on earlier queries ([order-of-rows.md](order-of-rows.md)). Two kinds of wrong estimate were left.

**Hubs.** On three nodes a class of 30,000 was expected to have 2 members. No entry moves when a term becomes a hub, so all of them may lie in its own partition, and the four that were sampled saw none.
Every partition is now asked about a hub, which is a count off the headers. The same goes for a predicate of which the sample has under eight subjects.

**Skew and correlation.** In `?one :name "human" . ?other :name "mouse" . ?a :in ?one . ?b :in ?other . ?a :binds ?b`, an average species has one protein, so the product of the two looks free. No statistic of single patterns can see that.

## The options
- **Change the order while the join runs.** The order of rows would follow from where the change came, which is fine, but so would every task's plan from its own share. Not built.
- **Take the counts that the trial has seen.** A trial goes depth first, so it sees the fan-outs of a few first rows, and only of the order that was wrong. Not built.
- **Sample for every query.** A round trip for each pattern would double the cost of small ones.
- **Sample when the trial has failed** (chosen, `query/sparql/compile/sample`). Such a query costs tens of milliseconds anyway. An answer was already allowed to take its head from one plan and its rest from another.

64 random solutions are taken through the order. Owners give each one's number of matches and one of those, and the solutions are drawn again by that weight, so a selective step does not starve the later ones. A step that is over three times
off gives a correction for *its set of atoms*, and not for its place in the order, so every order that makes the same join gets it. The search runs again until its best order is one that has been sampled, five times at most.
It ends with the cheapest *sampled* order, because any other owes its place to estimates that nobody has checked.

## What keeps the one order of rows
The draws follow from the version and the query. A subquery with a `LIMIT` keeps its plan, since that decides which rows it has. A new plan that would break the ties of a sort by terms, where the first does by keys, is not used.

## What it gains
The query above, with two species of 2,000 among 16,000, has 4 million pairs. `cliffs.rs` holds it under 500,000 entries read. On the 75 mixed queries the change was within the noise either way, since their plans were already fair.
Paths, subqueries and the insides of `OPTIONAL` are not sampled, and a wrong plan that does end within its trial is left alone.
