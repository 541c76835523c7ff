"""The table of workloads. `datalog.py` describes the notation of their rules."""
from functools import partial
from typing import Callable, NamedTuple

from . import graphs


class Workload(NamedTuple):
    facts: Callable
    rules: str
    count: int  # of the closure, with the default seed
    reverse: bool = False  # tessera gets every body backwards, while the peers keep the good order
    builtin: str = ""  # tessera gets this rule set instead; `rules`, if any, are what it comes to on these facts


CLOSURE = """
path(x, y) :- edge(x, y).
path(x, z) :- path(x, y), edge(y, z).
"""
NONLINEAR_CLOSURE = """
path(x, y) :- edge(x, y).
path(x, z) :- path(x, y), path(y, z).
"""
RIGHT_LINEAR_CLOSURE = """
path(x, y) :- edge(x, y).
path(x, z) :- path(y, z), edge(x, y).
"""
SAME_GENERATION = """
same(x, y) :- parent(x, p), parent(y, p).
same(x, y) :- [same(a, b), parent(x, a)], parent(y, b).
"""
# Context-sensitive pointer analysis, after Zheng and Rugina (2008).
CSPA = """
flow(y, x) :- assign(y, x).
flow(x, x) :- assign(x, y).
flow(x, x) :- assign(y, x).
flow(x, y) :- memoryAlias(z, y), assign(x, z).
flow(x, y) :- flow(x, z), flow(z, y).
memoryAlias(x, x) :- assign(x, y).
memoryAlias(x, x) :- assign(y, x).
memoryAlias(x, w) :- valueAlias(y, z), dereference(y, x), dereference(z, w).
valueAlias(x, y) :- flow(z, x), flow(z, y).
valueAlias(x, y) :- [memoryAlias(z, w), flow(z, x)], flow(w, y).
"""
ANDERSEN = """
pointsTo(y, x) :- addressOf(y, x).
pointsTo(y, x) :- pointsTo(z, x), assign(y, z).
pointsTo(y, w) :- [pointsTo(x, z), load(y, x)], pointsTo(z, w).
pointsTo(z, w) :- [pointsTo(y, z), store(y, x)], pointsTo(x, w).
"""
TINY_FIRST = "found(a, e) :- [[tiny(a, b), first(b, c)], second(c, d)], third(d, e)."
TRIANGLE = "inCycle(a, b) :- edge(a, b), edge(b, c), edge(c, a)."
CYCLE_4 = "inCycle(a, b) :- edge(a, b), edge(b, c), [edge(c, d), edge(d, a)]."
CYCLE_5 = "inCycle(a, b) :- edge(a, b), [edge(b, c), edge(c, d)], [edge(d, e), edge(e, a)]."
CLIQUE_4 = "inClique(a, b) :- edge(a, b), edge(b, c), edge(a, c), edge(c, d), edge(b, d), edge(a, d)."
BARBELL = "bridge(a, d) :- edge(a, d), [edge(a, b), edge(b, c), edge(c, a)], [edge(d, e), edge(e, f), edge(f, d)]."
PATH_6 = "ends(a, g) :- [[[[hop5(f, g), hop4(e, f)], hop3(d, e)], hop2(c, d)], hop1(b, c)], hop0(a, b)."
PATH_9 = """ends(a, j) :- [[[hop3(d, e), hop2(c, d)], hop1(b, c)], hop0(a, b)],
    [[[[hop4(e, f), hop5(f, g)], hop6(g, h)], hop7(h, i)], hop8(i, j)]."""
STAR = "pair(a, b) :- [[arm2(x, c)], [arm3(x, d)], [arm4(x, e)], [arm5(x, f)]], arm0(x, a), arm1(x, b)."
NEAR_PRODUCT = "neighbour(x, y) :- knows(x, y), country(x, c), country(y, c), speaks(x, l), speaks(y, l)."
PROJECTED_PRODUCT = """
understands(x, c) :- speaks(x, l), [speaks(y, l), country(y, c)].
couldLearn(c, l) :- [country(x, c)], [speaks(y, l)].
"""
MOVING_HUBS = """
entered(x, z) :- Active(x), left(x, y), across(y, z), right(x, z).
Active(z) :- entered(x, z).
"""
RULE_CHAIN = "".join(f"step{i + 1}(x, z) :- step{i}(x, y), next(y, z).\n" for i in range(3000))
# Most of them name a busy relation, but each also needs one that stays empty.
IDLE = "".join(
    f"""idleA{i}(x, z) :- absent{i}(y, z), path(x, y).
        path(x, y) :- Absent{i}(x), edge(y, x).
        idleB{i}(x, z) :- idleA{i}(z, x), path(x, y), path(y, z).
        Idle{i}(y) :- Absent{i}(x), path(x, y).
        Absent{i + 1}(x) :- Idle{i}(x).
    """
    for i in range(1000)
)
EQUIVALENCE = """
related(y, x) :- related(x, y).
related(x, z) :- related(x, y), related(y, z).
"""
REACH = "Reached(y) :- Reached(x), edge(x, y)."
THREE_WAY = "mayTreat(drug, disease) :- [encodes(gene, protein), causes(gene, disease)], targets(drug, protein)."
RANGES = "within(v, g) :- of(g, c), from(g, s), to(g, e), [on(v, c), at(v, p)], atMost(s, p), atMost(p, e)."
OVERLAPS = """meets(a, b) :- ward(a, w), begins(a, s), ends(a, e), [ward(b, w), begins(b, t), ends(b, f)],
    less(t, e), less(s, f)."""
PREFIXES = "in(r, g) :- prefix(g, p), code(r, c), startsWith(c, p)."
AGREEING = "alike(a, b) :- surname(a, s), born(a, d), town(a, t), [surname(b, s), born(b, d), town(b, t)]."
ANNOTATIONS = "value(a, o) :- about(a, s), property(a, p), triple(s, p, o)."
FIELDS = """
pointsTo(v, o) :- new(v, o).
pointsTo(v, o) :- pointsTo(w, o), assign(v, w).
triple(x, f, y) :- [pointsTo(b, x), [storeBase(s, b), storeField(s, f), storeValue(s, v)]], pointsTo(v, y).
pointsTo(v, y) :- [pointsTo(b, x), [loadBase(l, b), loadField(l, f), loadValue(l, v)]], triple(x, f, y).
"""
CONTEXTS = """
auxGets(g, c, c, o) :- caller(c, f), callee(c, g), makes(f, o).
auxGets(g, d, c, o) :- auxGets(f, c, before, o), [caller(d, f), callee(d, g)].
sees(f, o) :- auxGets(f, c, before, o).
"""

random_graph = partial(graphs.power_law, nodes=3000, edges=12_000, skew=1.5)
large_and_tiny = partial(graphs.large_and_tiny, size=1_000_000)
hourglass = partial(graphs.layers, widths=[1000, *[20_000] * 3, 20, *[20_000] * 4, 1000], degree=3)
groups = partial(graphs.components, pairs=5_000_000)
people = partial(graphs.people, count=300_000)
c_program = partial(graphs.statements, modules=90, variables=150, per_module={"assign": 95, "dereference": 45})
pointers = partial(
    graphs.statements, modules=64, variables=300, per_module={"addressOf": 150, "assign": 210, "load": 60, "store": 60}
)

WORKLOADS = {
    "closure-random": Workload(random_graph, CLOSURE, 8_315_037),
    "closure-nonlinear": Workload(random_graph, NONLINEAR_CLOSURE, 8_315_037),
    "closure-idle-rules": Workload(random_graph, CLOSURE + IDLE, 8_315_037),
    "closure-grid": Workload(partial(graphs.grid, side=80), CLOSURE, 10_242_308),
    "closure-right": Workload(partial(graphs.grid, side=60), RIGHT_LINEAR_CLOSURE, 3_261_260),
    "same-generation": Workload(partial(graphs.generations, depth=10, width=3000), SAME_GENERATION, 5_258_962),
    "cspa": Workload(c_program, CSPA, 1_814_161),
    "andersen": Workload(pointers, ANDERSEN, 2_764_659),
    "tiny-first": Workload(large_and_tiny, TINY_FIRST, 3_135_959),
    "tiny-last": Workload(large_and_tiny, TINY_FIRST, 3_135_959, reverse=True),
    "triangles": Workload(partial(graphs.power_law, nodes=200_000, edges=1_000_000, skew=2.6), TRIANGLE, 1_052_118),
    "cycle-4": Workload(partial(graphs.power_law, nodes=100_000, edges=300_000, skew=2.0), CYCLE_4, 306_103),
    "cycle-5": Workload(partial(graphs.power_law, nodes=50_000, edges=100_000, skew=2.0), CYCLE_5, 104_531),
    "clique-4": Workload(partial(graphs.power_law, nodes=50_000, edges=300_000, skew=2.6), CLIQUE_4, 305_392),
    "barbell": Workload(partial(graphs.power_law, nodes=50_000, edges=300_000, skew=2.6), BARBELL, 365_309),
    "path-6": Workload(partial(graphs.layers, widths=[30_000] * 6 + [30], degree=4), PATH_6, 1_572_279, reverse=True),
    "path-9": Workload(hourglass, PATH_9, 1_522_296),
    "star": Workload(partial(graphs.stars, centres=200_000, arms=6, size=400_000), STAR, 3_163_064, reverse=True),
    "near-product": Workload(people, NEAR_PRODUCT, 1_820_390, reverse=True),
    "projected-product": Workload(people, PROJECTED_PRODUCT, 7_500_153),
    "moving-hubs": Workload(partial(graphs.moving_hubs, levels=36), MOVING_HUBS, 3_700_610),
    "three-way": Workload(partial(graphs.drugs, size=333_333), THREE_WAY, 1_320_975, reverse=True),
    "rule-chain": Workload(partial(graphs.permutation, count=1000), RULE_CHAIN, 3_002_000),
    "reach-path": Workload(partial(graphs.path, length=200_000), REACH, 400_001),
    "ranges": Workload(partial(graphs.genome, variants=100_000, genes=20_000), RANGES, 475_310),
    "overlaps": Workload(partial(graphs.stays, count=60_000), OVERLAPS, 354_209),
    "prefixes": Workload(partial(graphs.codes, records=50_000, groups=500), PREFIXES, 83_982),
    "agreeing": Workload(partial(graphs.records, count=300_000), AGREEING, 1_200_076),
    "annotations": Workload(partial(graphs.annotations, count=500_000), ANNOTATIONS, 2_175_255),
    "fields": Workload(partial(graphs.fields, modules=1000), FIELDS, 4_985_113),
    "contexts": Workload(partial(graphs.calls, functions=30_000), CONTEXTS, 494_375),
    "equivalence": Workload(groups, EQUIVALENCE, 5_042_541),
    "horst-equivalence": Workload(partial(groups, declared=True), EQUIVALENCE, 5_042_543, builtin="owl-horst"),
    "horst-predicates": Workload(partial(graphs.predicates, size=1_000_000), "", 3_476_880, builtin="owl-horst"),
    "horst-hierarchy": Workload(partial(graphs.hierarchy, classes=500_000), "", 13_766_994, builtin="owl-horst"),
    "horst-hub": Workload(partial(graphs.hub_subject, size=1_000_000), "", 3_000_002, builtin="owl-horst"),
    "horst-equalities": Workload(partial(graphs.dependent_equalities, pairs=2500), "", 4_010_001, builtin="owl-horst"),
    "horst-literals": Workload(partial(graphs.long_literals, size=500_000), "", 500_000, builtin="owl-horst"),
    "horst-path": Workload(partial(graphs.transitive_path, length=1000), "", 500_501, builtin="owl-horst"),
    "horst-restrictions": Workload(partial(graphs.restrictions, steps=25_000), "", 1_350_128, builtin="owl-horst"),
}
