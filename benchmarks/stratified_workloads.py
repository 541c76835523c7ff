"""Ten programs that negate or aggregate, after examples that the peers publish, and data for them. See stratified.py."""
from .graphs import power_law, uneven


def sparse_graph(random):
    return power_law(random, 3000, 5000, 1.5)


def large_graph(random):
    return power_law(random, 500_000, 3_000_000, 2.5)


def weighted_graph(random):
    return (("road", a, b, uneven(random, 100_000)) for _, a, b in power_law(random, 200_000, 1_000_000, 2.5))


def pedigree(random, depth, width, reach):
    """Each child has parents in the generation before, at most `reach` places away."""
    for level in range(1, depth):
        for child in range(width):
            for kind, side in ("father", 0), ("mother", 1):
                if random.randrange(10):
                    parent = (child + random.randint(-reach, reach)) % width // 2 * 2 + side
                    yield kind, f"p{level - 1}_{parent}", f"p{level}_{child}"


def families(random):
    return pedigree(random, 6, 8000, 12)


def genealogy(random):
    yield from (("person", "p59_0"), ("other", "p59_9000"))
    yield from pedigree(random, 60, 20_000, 10_000)


def control_flow(random):
    for function in range(150):
        size = 20 + uneven(random, 1500, 3)
        for place in range(size):
            for target in [place + 1] + [random.randrange(size)] * (random.randrange(8) == 0):
                yield "flow", f"s{function}_{place}", f"s{function}_{target}"
            for kind in "use", "use", "define":
                yield kind, f"s{function}_{place}", f"v{function}_{uneven(random, size // 10 + 5)}"


def edits(random):
    """Most characters are typed after the one before, and runs of them are deleted."""
    removing = False
    for number in range(1, 400_000):
        parent = number - 1 if random.randrange(20) else random.randrange(number)
        yield from (("insert", f"c{number}", f"c{parent}"), ("clock", f"c{number}", number))
        removing ^= random.randrange(10) == 0
        if removing:
            yield "remove", f"c{number}"


def seasons(random):
    for league in range(10_000):
        winner = 0
        for year in range(2 + uneven(random, 300)):
            winner = winner if random.randrange(3) else uneven(random, 20)
            event = f"e{league}_{year}"
            yield from (("event", event), ("winner", event, f"t{league}_{winner}"), ("next", event, f"e{league}_{year + 1}"))


def statements(random):
    for number in range(200):
        for predicate, value in ("claim", "p"), ("statementProperty", "ps"), ("directClaim", "direct"):
            yield "triple", f"P{number}", predicate, f"{value}{number}"
        if number < 100:
            yield from (("triple", f"P{number}", "constraint", f"c{number}"), ("triple", f"c{number}", "inverse", f"P{number ^ 1}"))
    for statement in range(700_000):
        number, a, b = uneven(random, 200), f"Q{random.randrange(300_000)}", f"Q{uneven(random, 300_000)}"
        yield from (("triple", a, f"p{number}", f"s{statement}"), ("triple", f"s{statement}", f"ps{number}", b))
        if random.randrange(5):
            yield "triple", b, f"direct{number ^ 1}", a


def emissions(random):
    """The amounts of a country differ, since the peers disagree on whether a sum takes a value twice."""
    amounts = {}
    for number in range(200_000):
        kind, country = random.randrange(50), f"country{uneven(random, 3000)}"
        if kind < 30:
            yield from (("registered", f"o{number}", f"lei{number}"), ("identifies", f"lei{number}", f"Q{number}"))
        yield from (("named", f"o{number}", f"Q{number + more}") for more in range(1 + (kind % 25 == 24)))
        yield "country", f"Q{number}", country
        for year in range(1 + uneven(random, 8)):
            key = country if kind != 49 else None
            amounts[key] = amounts.get(key, 0) + 1
            yield "emitted", f"o{number}", f"y{year}", amounts[key]


WORKLOADS = {
    # After Soufflé's examples `disconnected`, `highest_degree`, `shortest_edges`, `family` and `dfa_live_vars`.
    "disconnected": (
        """connected(n, n) :- edge(n, _).  connected(n, n) :- edge(_, n).  connected(n, m) :- edge(n, m).
        connected(n, m) :- edge(n, z), connected(z, m).
        apart(n, m) :- edge(n, _), edge(_, m), !connected(n, m).  apart(n, m) :- edge(n, _), edge(m, _), !connected(n, m).""",
        sparse_graph,
    ),
    "highest-degree": (
        """outDegree(x, count(y)) :- edge(x, y).  inDegree(y, count(x)) :- edge(x, y).
        highestOut(:all, max(D)) :- outDegree(_, D).  highestIn(:all, max(D)) :- inDegree(_, D).""",
        large_graph,
    ),
    "shortest-edges": ("shortest(x, min(W)) :- road(x, _, W).", weighted_graph),
    "family": (
        """parent(x, y) :- father(x, y).  parent(x, y) :- mother(x, y).
        ancestor(x, y) :- parent(x, y).  ancestor(x, y) :- parent(x, z), ancestor(z, y).
        grandmother(x, y) :- mother(x, z), ancestor(z, y).  sibling(x, y) :- parent(z, x), parent(z, y), x != y.
        cousin(x, y) :- ancestor(z, x), ancestor(z, y), x != y, !sibling(x, y), !parent(x, y).
        relative(x, y) :- sibling(x, z), parent(z, y).""",
        families,
    ),
    # The second rule has `liveOut` written out, since FlowLog does not compile it otherwise.
    "live-variables": (
        """liveIn(x, v) :- use(x, v).  liveIn(x, v) :- flow(x, y), liveIn(y, v), !define(x, v).
        liveOut(x, v) :- flow(x, y), liveIn(y, v).""",
        control_flow,
    ),
    # After FlowLog's `crdt`, with one term for each identifier, which there is a pair of numbers.
    "crdt": (
        """hasChild(p) :- insert(_, p).  sibling(a, b) :- insert(a, p), insert(b, p).
        laterChild(p, b) :- insert(a, p), insert(b, p), clock(a, A), clock(b, B), A > B.
        firstChild(p, c) :- insert(c, p), !laterChild(p, c).
        later(a, b) :- sibling(a, b), clock(a, A), clock(b, B), A > B.
        muchLater(a, c) :- sibling(a, b), sibling(a, c), clock(a, A), clock(b, B), clock(c, C), A > B, B > C.
        nextSibling(a, b) :- later(a, b), !muchLater(a, b).  hasNext(a) :- later(a, _).
        nextAbove(a, b) :- nextSibling(a, b).  nextAbove(a, b) :- insert(a, p), nextAbove(p, b), !hasNext(a).
        next(a, b) :- firstChild(a, b).  next(a, b) :- nextAbove(a, b), !hasChild(a).
        visible(a) :- insert(a, _), !remove(a).
        valueStep(a, b) :- visible(a), next(a, b).  blankStep(a, b) :- next(a, b), !valueStep(a, b).
        skips(a, b) :- valueStep(a, b).  skips(a, c) :- skips(a, b), blankStep(b, c).
        nextVisible(a, b) :- skips(a, b), visible(b).""",
        edits,
    ),
    # After Nemo's examples on Wikidata `anc`, `win`, `inv` and `carbon-emissions`, without their labels.
    "common-ancestors": (
        """parent(c, p) :- father(p, c).  parent(c, p) :- mother(p, c).
        ancestor(x, p) :- person(x), parent(x, p).  ancestor(x, p) :- other(x), parent(x, p).
        ancestor(x, a) :- ancestor(x, y), parent(y, a).
        common(a) :- person(x), other(y), ancestor(x, a), ancestor(y, a).
        older(p) :- common(c), parent(c, p).  latest(a) :- common(a), !older(a).""",
        genealogy,
    ),
    "winning-streaks": (
        """repeats(e) :- next(d, e), winner(e, w), winner(d, w).  start(e) :- event(e), !repeats(e).
        streak(s, s) :- start(s).  streak(s, e) :- streak(s, d), next(d, e), repeats(e).
        length(s, count(e)) :- streak(s, e).  notable(s, w) :- length(s, L), winner(s, w), L > 1.
        longest(:all, max(L)) :- length(_, L).  record(s, w) :- longest(_, L), length(s, L), notable(s, w).""",
        seasons,
    ),
    "missing-inverses": (
        """inverseOf(p, i) :- triple(p, :constraint, c), triple(c, :inverse, i).
        violation(t, i) :- inverseOf(p, i), triple(p, :claim, c), triple(p, :statementProperty, v), triple(i, :directClaim, d),
            triple(s, c, t), triple(t, v, o), !triple(o, d, s).""",
        statements,
    ),
    "emissions": (
        """byNumber(o, q) :- registered(o, n), identifies(n, q).  candidate(o, q) :- named(o, q), !byNumber(o, _).
        ambiguous(o) :- candidate(o, q), candidate(o, r), q != r.  byName(o, q) :- candidate(o, q), !ambiguous(o).
        based(o, c) :- byNumber(o, q), country(q, c).  based(o, c) :- byName(o, q), country(q, c).
        total(c, sum(A)) :- based(o, c), emitted(o, y, A).
        unplaced(o) :- emitted(o, _, _), !based(o, _).  rest(:all, sum(A)) :- unplaced(o), emitted(o, y, A).""",
        emissions,
    ),
}
