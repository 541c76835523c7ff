#!/usr/bin/env python3
"""P253, P89: a night should cost what has changed. A deletion that reaches a hub in many rounds reads all the hub's links in each of them.

20,000 boxes are moved to one freezer, and an `owl:allValuesFrom` carries a class along the links. So it does along 60 chains of different lengths, which
end there too. A night takes the class from the chains' heads. Every other round, another chain makes the freezer's class a suspect, and each time all
20,000 links are listed. So the night costs rounds x links. In a smaller graph it is given up for a rebuild. `rdf:nil` is such a hub wherever a class
is carried along `rdf:rest`: at 12 billion triples that took 60 million derivations in nearly every round, to retire some thousands.

The trigger: the hub's fact is *spared*, since one reason that is older than itself stays. (If its oldest reason goes, it is retired, and is never
a suspect again.) Its other reasons are younger, as those of `rdf:nil` are from all lists but the shortest.

Cause, in engine/maintain/deletion:
- mod.rs:consequences makes a suspect of a fact that has lost *any* reason, even one younger than itself, on which it cannot rest. Nor does
  `spare` keep the reason that was found. So the same search is made again in each round, with the same outcome.
- search.rs:try_first cuts a search short only if `are_many`, which counts 128 for each suspect, whatever its links. So a thin round runs the full
  join, and that derives every younger reason (`takes_younger`). To cut it short is not enough: `try_all` then lists the links all the same.
`derived` shows most of the scans, and the rules' `work` all.

The work is counted, and not timed. With CONTROL=1 the long chains end elsewhere, so the hub is never a suspect.
"""

import os

from rig import Cluster, check, file, scene

CONTROL, BOXES, CHAINS, OTHERS = os.environ.get("CONTROL"), 20_000, 60, 300_000
TYPE, OWL = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>", "http://www.w3.org/2002/07/owl#"
rows = [
    "<x:Cold> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:r> .",
    f"<x:r> <{OWL}onProperty> <x:movedTo> .",
    f"<x:r> <{OWL}allValuesFrom> <x:Cold> .",
]


def chain(name, length, end):
    nodes = [f"<x:{name}-{n}>" for n in range(length)] + [end]
    rows.extend(
        [f"{nodes[0]} {TYPE} <x:Cold> .", *(f"{a} <x:movedTo> {b} ." for a, b in zip(nodes, nodes[1:], strict=False))]
    )


for n in range(BOXES):
    chain(f"box{n}", 2, "<x:freezer>")
chain("oldest", 1, "<x:freezer>")
# These make a rebuild dear enough for the deletion to go on.
for n in range(OTHERS):
    chain(f"other{n}", 1, f"<x:room-{n}>")
for n in range(1, CHAINS + 1):
    chain(f"long{n}", n, "<x:shelf>" if CONTROL else "<x:freezer>")
c = Cluster(1, rules=["owl-horst"])
c.put("all", "\n".join(rows) + "\n")
c.run()
done = c.command(
    "ingest", file("night.rdfp", "".join(f"D <x:long{n}-0> {TYPE} <x:Cold> .\n" for n in range(1, CHAINS + 1)))
)
scene(done.returncode == 0, done.stderr)
night = c.run()
scene(
    not c.select("ASK { <x:long60-59> a <x:Cold> }") and c.select("ASK { <x:freezer> a <x:Cold> }"),
    "the closure is wrong",
)
derived, retired = (sum(it.get(name, 0) for it in night["rounds"]) for name in ("derived", "retired"))
work = sum(it["work"] for it in night["derived_by_rule"])
print(
    f"{len(night['rounds'])} rounds retired {retired:,} facts, derived {derived:,} and did {work:,} of work; rebuild {night['rebuild']}"
)
check(not night["rebuild"], f"a night that deletes {CHAINS} triples was given up for a rebuild")
check(
    work <= 10 * retired + 10 * BOXES,
    f"to retire {retired:,} facts, a night did {work:,} of work: {work / BOXES:.0f} times the links of the hub",
)
