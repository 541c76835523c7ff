"""Turns rules, written once, into Notation3 for tessera and into each peer's Datalog.

    same(x, y) :- [same(a, b), parent(x, a)], parent(y, b).

An argument is a variable or an `<iri>`. In Notation3 an atom of two arguments is a triple, and an atom of one says that
its argument has that type. Bodies are written in a good order of joins. Brackets matter only to the peers, which
store that part of the body in a relation of its own, without the variables that the rest of the rule has no use for.
The names of such relations start with `aux`, and their rows are not counted.
"""
import re
from collections import defaultdict
from typing import NamedTuple

NAMESPACE = "http://example.org/"
TOKEN = re.compile(r"(\w+)\(((?:<[^>]*>|[^)])*)\)|[][.]")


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
    return {atom.relation: len(atom.terms) for rule in rules for atom in atoms([rule.head, rule.body])}


def counted(rules):
    """The relations that hold the derived facts."""
    return list(dict.fromkeys(rule.head.relation for rule in rules if not rule.head.relation.startswith("aux")))


def to_n3(rules, reverse):
    def triple(atom):
        subject, *rest = (term if term[0] == "<" else f"?{term}" for term in atom.terms)
        return f"{subject} :{atom.relation} {rest[0]}" if rest else f"{subject} a :{atom.relation}"

    lines = [f"@prefix : <{NAMESPACE}> ."]
    for head, body in rules:
        ordered = atoms(body)[:: -1 if reverse else 1]
        lines.append(f"{{ {' . '.join(map(triple, ordered))} }} => {{ {triple(head)} }} .")
    return "\n".join(lines) + "\n"


def able_to_fire(rules, given):
    """Leaves out the rules that need a relation which is neither given nor derived."""
    needs = [{atom.relation for atom in atoms(rule.body)} for rule in rules]
    filled, size = set(given), None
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


def spell(rule, variable="{}"):
    def atom_text(atom):
        terms = (f'"{term}"' if term[0] == "<" else variable.format(term) for term in atom.terms)
        return f"r_{atom.relation}({', '.join(terms)})"

    return f"{atom_text(rule.head)} :- {', '.join(map(atom_text, rule.body))} ."


def declaration(relation, arity, column_type):
    return f".decl r_{relation}({', '.join(f'c{i}: {column_type}' for i in range(arity))})"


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
    columns = arities(rules)
    equivalences = having(rules, SYMMETRY) & having(rules, TRANSITIVITY) if tuned else set()
    rules = [r for r in rules if r.head.relation not in equivalences or shape(r) not in (SYMMETRY, TRANSITIVITY)]
    rules, inputs = with_linear_closures(rules, inputs)
    readers = defaultdict(set)
    for head, body in rules:
        for atom in body:
            readers[atom.relation].add(head.relation)
    storage = defaultdict(lambda: " brie" if brie else "", dict.fromkeys(equivalences, " eqrel"))
    return [
        *(declaration(r, arity, "symbol") + storage[r] for r, arity in (columns | arities(rules)).items()),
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
        *(declaration(relation, arity, "string") for relation, arity in arities(rules).items()),
        *(f'.input r_{relation}(IO="file", filename="{file}", delimiter="\\t")' for relation, file in inputs.items()),
        *map(spell, rules),
        *(f".printsize r_{relation}" for relation in sizes),
    ]


def to_nemo(rules, inputs):
    exports = [f"@export r_{relation} :- tsv {{}} ." for relation in counted(rules)]
    rules, inputs = with_linear_closures(without_brackets(rules), inputs)
    formats = {relation: ", ".join(["string"] * arity) for relation, arity in arities(rules).items()}
    return [
        *(f'@import r_{r} :- tsv {{ resource = "{file}", format = ({formats[r]}) }} .' for r, file in inputs.items()),
        *(spell(rule, "?{}") for rule in rules),
        *exports,
    ]
