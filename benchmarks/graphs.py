"""The workloads' data. Each function takes a source of random numbers and yields facts as `(relation, term...)`."""
from datetime import datetime, timedelta


def uneven(random, count, skew=2.0):
    """A number below `count`, by a power law: 0 comes up in one draw of `count ** (1 / skew)`."""
    return int(count * random.random() ** skew)


def zipf(random, count):
    """A number below `count`, with a chance in inverse proportion to its size."""
    return int(count ** random.random()) - 1


def power_law(random, nodes, edges, skew):
    """A directed graph without loops, whose hubs have many edges both in and out."""
    for _ in range(edges):
        a, b = uneven(random, nodes, skew), uneven(random, nodes, skew)
        if a != b:
            yield "edge", f"n{a}", f"n{b}"


def grid(random, side):
    """Edges to the right and downwards, of which one in fifty is missing."""
    for row in range(side):
        for column in range(side):
            for next_row, next_column in (row + 1, column), (row, column + 1):
                if max(next_row, next_column) < side and random.randrange(50):
                    yield "edge", f"n{row}_{column}", f"n{next_row}_{next_column}"


def generations(random, depth, width):
    for level in range(1, depth):
        for child in range(width):
            for _ in range(random.choice((1, 1, 2))):
                yield "parent", f"n{level}_{child}", f"n{level - 1}_{uneven(random, width)}"


def statements(random, modules, variables, per_module):
    """A program in which each statement relates two variables of one module. Modules differ in size."""
    for module in range(modules):
        scale = 1 + 3 * random.random() ** 4
        size = int(variables * scale)
        for kind, count in per_module.items():
            for _ in range(int(count * scale)):
                yield kind, f"v{module}_{random.randrange(size)}", f"v{module}_{uneven(random, size, 1.5)}"


def large_and_tiny(random, size):
    """Three large relations that meet in hubs, and a tiny one that selects a few of their billions of paths."""
    keys = size // 5
    for _ in range(10):
        yield "tiny", f"a{random.randrange(10)}", f"b{random.randrange(keys)}"
    for _ in range(size):
        yield "first", f"b{random.randrange(keys)}", f"c{uneven(random, keys, 2.5)}"
        yield "second", f"c{uneven(random, keys, 2.5)}", f"d{uneven(random, keys, 2.5)}"
        yield "third", f"d{uneven(random, keys, 2.5)}", f"e{random.randrange(keys)}"


def layers(random, widths, degree):
    """`hop0` leads from the first layer to the second, `hop1` from there to the third, and so on."""
    for hop, (width, next_width) in enumerate(zip(widths, widths[1:])):
        for _ in range(degree * max(width, next_width)):
            yield f"hop{hop}", f"n{hop}_{uneven(random, width, 1.5)}", f"n{hop + 1}_{uneven(random, next_width)}"


def stars(random, centres, arms, size):
    """The same centres have many values on every arm. The first two arms have few values to choose from."""
    for arm in range(arms):
        for _ in range(size):
            value = uneven(random, 1000 if arm < 2 else centres)
            yield f"arm{arm}", f"n{uneven(random, centres)}", f"v{arm}_{value}"


def people(random, count):
    """Most people share one of a few countries and languages, so a join on either is nearly a cross product."""
    for person in range(count):
        yield "country", f"n{person}", f"country{zipf(random, 20)}"
        yield "speaks", f"n{person}", f"language{zipf(random, 10)}"
        for _ in range(4):
            yield "knows", f"n{person}", f"n{uneven(random, count)}"


def moving_hubs(random, levels):
    """Triangles lead from each level to the next. The levels' widths vary, and so does the side that has the hubs."""
    yield "Active", "n0_0"
    width = 1
    for level in range(levels):
        next_width = random.choice((10, 300, 20_000))
        skew = [4 if level % 3 == corner else 1 for corner in range(3)]
        for _ in range(2 * max(width, next_width)):
            x = f"n{level}_{uneven(random, width, skew[0])}"
            y = f"m{level}_{uneven(random, 20_000, skew[1])}"
            z = f"n{level + 1}_{uneven(random, next_width, skew[2])}"
            yield from (("left", x, y), ("right", x, z), ("across", y, z))
        width = next_width


def permutation(random, count):
    """`step0` starts at uneven keys, and `next` moves each of its ends to another."""
    for node, successor in enumerate(random.sample(range(count), count)):
        yield "step0", f"s{uneven(random, count)}", f"n{node}"
        yield "next", f"n{node}", f"n{successor}"


def components(random, pairs, declared=False):
    """Connected groups of up to 600 members, with about `pairs` pairs in all."""
    if declared:
        yield "rdf:type", "related", "owl:SymmetricProperty"
        yield "rdf:type", "related", "owl:TransitiveProperty"
    group = 0
    while pairs > 0:
        size = 2 + uneven(random, 599, 3)
        for member in range(1, size):
            for _ in range(2):
                yield "related", f"n{group}_{member}", f"n{group}_{uneven(random, member)}"
        group, pairs = group + 1, pairs - size * size


def path(random, length):
    nodes = [f"n{node}" for node in random.sample(range(length + 1), length + 1)]
    yield "Reached", nodes[0]
    yield from (("edge", a, b) for a, b in zip(nodes, nodes[1:]))


def drugs(random, size):
    """Drugs target proteins, which genes encode, which cause diseases."""
    for i in range(size):
        yield "targets", f"drug{random.randrange(size // 3)}", f"protein{zipf(random, size)}"
        yield "encodes", f"gene{random.randrange(size)}", f"protein{i}"
        yield "causes", f"gene{i}", f"disease{zipf(random, 10_000)}"


def integer(number):
    return f'"{number}"^^<http://www.w3.org/2001/XMLSchema#integer>'


def genome(random, variants, genes):
    """Variants lie at a position of a chromosome, and genes span a range. Both crowd towards one end."""
    for variant in range(variants):
        yield "on", f"v{variant}", f"chr{uneven(random, 24, 1.5)}"
        yield "at", f"v{variant}", integer(uneven(random, 10**8, 1.3))
    for gene in range(genes):
        start = uneven(random, 10**8, 1.3)
        yield "of", f"g{gene}", f"chr{uneven(random, 24, 1.5)}"
        yield "from", f"g{gene}", integer(start)
        yield "to", f"g{gene}", integer(start + 1000 + uneven(random, 10**6, 4))


def stays(random, count):
    """Periods on a ward, most of them short."""
    for stay in range(count):
        start = random.randrange(10**6)
        begins, ends = (datetime(2020, 1, 1) + timedelta(minutes=it) for it in (start, start + uneven(random, 3000, 3)))
        yield "ward", f"s{stay}", f"w{uneven(random, 100)}"
        for name, time in ("begins", begins), ("ends", ends):
            yield name, f"s{stay}", f'"{time.isoformat()}"^^<http://www.w3.org/2001/XMLSchema#dateTime>'


def codes(random, records, groups):
    def code(digits):
        return f'"{chr(65 + uneven(random, 26))}{random.randrange(10**digits):0{digits}}"'

    yield from (("code", f"r{record}", code(4)) for record in range(records))
    yield from (("prefix", f"g{group}", code(1 + uneven(random, 3, 0.5))) for group in range(groups))


def records(random, count):
    """No attribute says much by itself."""
    for record in range(count):
        for name, values in ("surname", 5000), ("born", 3000), ("town", 2000):
            yield name, f"r{record}", f'"{name}{uneven(random, values)}"'


def annotations(random, count):
    """Each is about the values that one subject has for one property."""
    for _ in range(2 * count):
        yield f"p{uneven(random, 20)}", f"n{uneven(random, count // 2, 1.5)}", f"m{random.randrange(count)}"
    for annotation in range(count):
        yield "about", f"a{annotation}", f"n{random.randrange(count // 2)}"
        yield "property", f"a{annotation}", f"p{uneven(random, 20)}"


def fields(random, modules):
    """Like `statements`, with loads and stores of one of many fields."""
    for module in range(modules):
        size = int(100 * (1 + 3 * random.random() ** 4))
        own_fields = [f"f{uneven(random, 5000)}" for _ in range(3)]

        def variable():
            return f"v{module}_{uneven(random, size, 1.3)}"

        yield from (("new", variable(), f"o{module}_{made}") for made in range(size // 2))
        yield from (("assign", variable(), variable()) for _ in range(size * 2 // 3))
        for number in range(size // 3):
            for kind in "load", "store":
                statement = f"{kind}{module}_{number}"
                yield f"{kind}Base", statement, variable()
                yield f"{kind}Field", statement, random.choice(own_fields)
                yield f"{kind}Value", statement, variable()


def calls(random, functions):
    """Values are passed from function to function, and each call is a context."""
    for function in range(functions):
        yield "makes", f"f{function}", f"o{function}"
        for call in range(1 + uneven(random, 3)):
            yield "caller", f"c{function}_{call}", f"f{function}"
            yield "callee", f"c{function}_{call}", f"f{function // 30 * 30 + uneven(random, 30)}"


# The rest are for `owl-horst`.


def predicates(random, size):
    """5,000 predicates, each with a domain, a range and a parent."""
    for p in range(5000):
        yield "rdfs:domain", f"p{p}", f"c{p % 300}"
        yield "rdfs:range", f"p{p}", f"c{p % 170}"
        yield "rdfs:subPropertyOf", f"p{p}", f"q{p // 10}"
    for _ in range(size):
        yield f"p{random.randrange(5000)}", f"n{random.randrange(size // 10)}", f"n{zipf(random, size // 10)}"


def hierarchy(random, classes):
    """A random tree of classes, and as many instances."""
    for c in range(1, classes):
        yield "rdfs:subClassOf", f"c{c}", f"c{random.randrange(c)}"
        yield "rdf:type", f"n{c}", f"c{random.randrange(c)}"


def hub_subject(random, size):
    """One subject has a tenth of all triples."""
    yield "rdfs:range", "p", "c"
    yield "owl:inverseOf", "p", "q"
    for i in range(size):
        yield "p", f"n{0 if i % 10 == 0 else random.randrange(size // 10)}", f"m{i}"


def dependent_equalities(_random, pairs):
    """Pairs of lists 200 long, where each merge is what reveals the next."""
    yield "rdf:type", "next", "owl:FunctionalProperty"
    for pair in range(pairs):
        yield "owl:sameAs", f"a{pair}_0", f"b{pair}_0"
        for side in "ab":
            yield from (("next", f"{side}{pair}_{i}", f"{side}{pair}_{i + 1}") for i in range(200))


def long_literals(random, size):
    """One triple in fifty has a literal of 20 kB."""
    for i in range(size):
        yield f"p{i % 5}", f"n{i // 5}", f'"{random.randbytes(10_000).hex() if i % 50 == 0 else i}"'


def transitive_path(_random, length):
    yield "rdf:type", "before", "owl:TransitiveProperty"
    yield from (("before", f"n{i}", f"n{i + 1}") for i in range(length))


def restrictions(random, steps):
    """Restrictions derive each new fact about twenty times, as in the late rounds of `tessera generate`'s data."""
    for marker in range(64):
        yield "owl:onProperty", f"m{marker}", f"p{marker % 2}"
        yield ("owl:allValuesFrom", "owl:someValuesFrom")[marker % 2], f"m{marker}", f"m{marker}"
    for step in range(steps):
        group = step // 48
        for place in range(16):
            yield "rdf:type", f"a{step}", f"m{(group % 16 // 2 * 4 + place) % 32 * 2 + group % 2}"
        for before in random.sample(range(group * 48, group * 48 + 48), 22):
            ends = f"a{before}", f"b{step}"
            yield f"p{group % 2}", ends[group % 2], ends[1 - group % 2]
