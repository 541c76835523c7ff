"""Turns rules, written once, into Notation3 for tessera and into each peer's Datalog.

    same(x, y) :- [same(a, b), parent(x, a)], parent(y, b).

An argument is a variable or an `<iri>`. In Notation3 an atom of two arguments is a triple, and an atom of one says that
its argument has that type. Bodies are written in a good order of joins. Brackets matter only to the peers, which
store that part of the body in a relation of its own, without the variables that the rest of the rule has no use for.
The names of such relations start with `aux`, and their rows are not counted. To tessera any other relation of more than
two places is a helper relation, so its name must start the same way.

`triple(s, p, o)` has a variable predicate, and holds the facts whose relation no rule names. `less`, `atMost` and
`startsWith` test values.
"""
import re
from collections import defaultdict
from typing import NamedTuple

NAMESPACE = "http://example.org/"
TOKEN = re.compile(r"(\w+)\(((?:<[^>]*>|[^)])*)\)|[][.]")

TESTS_IN_N3 = {"less": "math:lessThan", "atMost": "math:notGreaterThan", "startsWith": "string:startsWith"}
ORDER_TESTS = {"less": "{0} < {1}", "atMost": "{0} <= {1}"}


class Atom(NamedTuple):
    relation: str
    terms: tuple


class Rule(NamedTuple):
    head: Atom
    body: list  # of atoms, and of lists like itself where there were brackets


def parse(text):
    rules, open_lists = [], [[]]
    for token in TOKEN.finditer(text):
        if token[0] == "[":
            open_lists.append([])
        elif token[0] == "]":
            closed = open_lists.pop()
            open_lists[-1].append(closed)
        elif token[0] == ".":
            [[head, *body]] = open_lists
            rules.append(Rule(head, body))
            open_lists = [[]]
        else:
            open_lists[-1].append(Atom(token[1], tuple(re.findall(r"<[^>]*>|\w+", token[2]))))
    return rules


def atoms(body):
    return [atom for part in body for atom in (atoms(part) if isinstance(part, list) else [part])]


def variables(body):
    return list(dict.fromkeys(term for atom in atoms(body) for term in atom.terms if term[0] != "<"))


def arities(rules):
    every = (atom for rule in rules for atom in atoms([rule.head, rule.body]))
    return {atom.relation: len(atom.terms) for atom in every if atom.relation not in TESTS_IN_N3}


def column_types(rules, text, number):
    """For each relation, the type of each column: `number` if its values get to a test of order, and else `text`."""
    numeric, size = {(test, side) for test in ORDER_TESTS for side in (0, 1)}, None
    while len(numeric) != size:
        size = len(numeric)
        for rule in rules:
            uses = [(term, (atom.relation, i)) for atom in [rule.head, *rule.body] for i, term in enumerate(atom.terms)]
            numbers = {term for term, column in uses if column in numeric}
            numeric.update(column for term, column in uses if term in numbers)
    return {r: [number if (r, i) in numeric else text for i in range(arity)] for r, arity in arities(rules).items()}


def counted(rules):
    """The relations that hold the derived facts."""
    return list(dict.fromkeys(rule.head.relation for rule in rules if not rule.head.relation.startswith("aux")))


def to_n3(rules, reverse):
    def triple(atom):
        subject, *rest = (term if term[0] == "<" else f"?{term}" for term in atom.terms)
        if not rest:
            return f"{subject} a :{atom.relation}"
        *middle, value = rest
        if atom.relation == "triple":
            return f"{subject} {middle[0]} {value}"
        if middle:
            return f"{subject} (helper:{atom.relation} {' '.join(middle)}) {value}"
        return f"{subject} {TESTS_IN_N3.get(atom.relation, ':' + atom.relation)} {value}"

    lines = [f"@prefix : <{NAMESPACE}> ."]
    for head, body in rules:
        ordered = atoms(body)[:: -1 if reverse else 1]
        lines.append(f"{{ {' . '.join(map(triple, ordered))} }} => {{ {triple(head)} }} .")
    return "\n".join(lines) + "\n"


def able_to_fire(rules, given):
    """Leaves out the rules that need a relation which is neither given nor derived."""
    needs = [{atom.relation for atom in atoms(rule.body)} for rule in rules]
    filled, size = {*given, *TESTS_IN_N3}, None
    while len(filled) != size:
        size = len(filled)
        filled.update(rule.head.relation for rule, needed in zip(rules, needs) if needed <= filled)
    return [rule for rule, needed in zip(rules, needs) if needed <= filled]


def without_brackets(rules):
    flat = []

    def add(head, body):
        joined = []
        for place, part in enumerate(body):
            if isinstance(part, list):
                wanted = variables([head, body[:place], body[place + 1 :]])
                part = add(Atom(None, tuple(v for v in variables(part) if v in wanted)), part)
            joined.append(part)
        flat.append(Rule(head._replace(relation=head.relation or f"aux{len(flat)}"), joined))
        return flat[-1].head

    for rule in rules:
        add(*rule)
    return flat


def shape(rule):
    """For a rule about one relation alone, its atoms with the variables numbered; for example `01 02 21`."""
    if any(atom.relation != rule.head.relation for atom in rule.body):
        return None
    order = variables([rule.head, rule.body])
    head, *body = ("".join(str(order.index(t)) if t in order else t for t in atom.terms) for atom in [rule.head, *rule.body])
    return " ".join([head, *sorted(body)])


SYMMETRY, TRANSITIVITY = "01 10", "01 02 21"


def having(rules, wanted_shape):
    return {rule.head.relation for rule in rules if shape(rule) == wanted_shape}


def with_linear_closures(rules, inputs):
    """Extends each transitive relation by one edge at a time, which derives far fewer duplicates than joining it to itself."""
    transitive = having(rules, TRANSITIVITY)
    edges = {relation: f"auxEdges{relation}" for relation in sorted(transitive)}

    def on_edges(atom):
        return atom._replace(relation=edges.get(atom.relation, atom.relation))

    linear = [
        Rule(on_edges(rule.head), list(map(on_edges, rule.body)) if shape(rule) == SYMMETRY else rule.body)
        for rule in rules
        if shape(rule) != TRANSITIVITY
    ]
    for whole, edge in edges.items():
        linear += parse(f"{whole}(x, y) :- {edge}(x, y). {whole}(x, z) :- {whole}(x, y), {edge}(y, z).")
    return linear, {edges.get(relation, relation): file for relation, file in inputs.items()}


def spell(rule, variable="{}", starts_with="substr({0}, 0, strlen({1})) = {1}"):
    tests = ORDER_TESTS | {"startsWith": starts_with}

    def atom_text(atom):
        terms = [f'"{term}"' if term[0] == "<" else variable.format(term) for term in atom.terms]
        return tests[atom.relation].format(*terms) if atom.relation in tests else f"r_{atom.relation}({', '.join(terms)})"

    return f"{atom_text(rule.head)} :- {', '.join(map(atom_text, rule.body))} ."


def declaration(relation, types):
    return f".decl r_{relation}({', '.join(f'c{i}: {column}' for i, column in enumerate(types))})"


def delta_first_plan(rule, readers):
    """Soufflé joins in the written order whichever atom is new. This plan starts with the new one each time."""
    downstream, waiting = set(), [rule.head.relation]
    while waiting and len(rule.body) > 1:
        found = readers[waiting.pop()] - downstream
        downstream |= found
        waiting += found
    orders = []
    for start in (place for place, atom in enumerate(rule.body) if atom.relation in downstream):
        order = [start]
        while rest := [place for place in range(len(rule.body)) if place not in order]:
            bound = set(variables([rule.body[place] for place in order]))
            terms = {place: set(variables([rule.body[place]])) for place in rest}
            order.append(min(rest, key=lambda place: (not terms[place] <= bound, not terms[place] & bound)))
        orders.append(f"{len(orders)}: ({', '.join(str(place + 1) for place in order)})")
    return f"\n.plan {', '.join(orders)}" if orders else ""


def to_souffle(rules, inputs, tuned=False, brie=False):
    """`inputs` maps relations to their files. Tuning adds plans and `eqrel`; `brie` stores tries in place of B-trees."""
    sizes, rules = counted(rules), without_brackets(rules)
    columns = column_types(rules, "symbol", "number")
    equivalences = having(rules, SYMMETRY) & having(rules, TRANSITIVITY) if tuned else set()
    rules = [r for r in rules if r.head.relation not in equivalences or shape(r) not in (SYMMETRY, TRANSITIVITY)]
    rules, inputs = with_linear_closures(rules, inputs)
    readers = defaultdict(set)
    for head, body in rules:
        for atom in body:
            readers[atom.relation].add(head.relation)
    storage = defaultdict(lambda: " brie" if brie else "", dict.fromkeys(equivalences, " eqrel"))
    return [
        *(declaration(r, types) + storage[r] for r, types in (columns | column_types(rules, "symbol", "number")).items()),
        *(f'.input r_{relation}(filename="{file}")' for relation, file in inputs.items()),
        *(spell(rule) + (delta_first_plan(rule, readers) if tuned else "") for rule in rules),
        *(f".printsize r_{relation}" for relation in sizes),
    ]


def only_loading(rules, inputs):
    """Rules that make a peer read all of its input, and derive next to nothing."""
    columns = arities(rules)
    return [Rule(Atom("loaded", ("<yes>",)), [Atom(r, tuple(f"c{i}" for i in range(columns[r])))]) for r in inputs]


def to_flowlog(rules, inputs):
    sizes = counted(rules)
    rules, inputs = with_linear_closures(without_brackets(rules), inputs)
    return [
        *(declaration(relation, types) for relation, types in column_types(rules, "string", "int32").items()),
        *(f'.input r_{relation}(IO="file", filename="{file}", delimiter="\\t")' for relation, file in inputs.items()),
        *map(spell, rules),
        *(f".printsize r_{relation}" for relation in sizes),
    ]


def to_nemo(rules, inputs):
    exports = [f"@export r_{relation} :- tsv {{}} ." for relation in counted(rules)]
    rules, inputs = with_linear_closures(without_brackets(rules), inputs)
    formats = {relation: ", ".join(types) for relation, types in column_types(rules, "string", "int").items()}
    return [
        *(f'@import r_{r} :- tsv {{ resource = "{file}", format = ({formats[r]}) }} .' for r, file in inputs.items()),
        *(spell(rule, "?{}", "STRSTARTS({0}, {1}) = \"true\"^^<http://www.w3.org/2001/XMLSchema#boolean>") for rule in rules),
        *exports,
    ]
