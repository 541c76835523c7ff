"""Writes the cases of exact.rs: an expression, ?a, ?b and the result, which is empty for an error.

A number is its datatype and a Fraction, or an infinity. All rounding is done here, in whole numbers.
"""
import math
import operator
import random
from fractions import Fraction

TYPES = ["integer", "decimal", "float", "double"]
BINARY = {"float": (24, -149, 128), "double": (53, -1074, 1024)}
ONE = 10**18
HALF = Fraction(1, 2)


def nearest(kind, x):
    bits, least, beyond = BINARY[kind]
    if x == 0 or abs(x) == math.inf:
        return x
    exponent = abs(x).numerator.bit_length() - x.denominator.bit_length()
    exponent += abs(x) >= Fraction(2) ** exponent
    step = Fraction(2) ** max(exponent - bits, least)
    rounded = round(x / step) * step
    return rounded if abs(rounded) < 2**beyond else math.inf if x > 0 else -math.inf


def fitted(kind, x):
    """A computed number."""
    if kind in BINARY:
        return kind, nearest(kind, x)
    scale = 1 if kind == "integer" else ONE
    if kind == "decimal" and 0 < abs(x) * 10**9 < 1:
        while abs(x) * scale < ONE // 10:
            scale *= 10
    return kind, Fraction(math.trunc(x * scale), scale)


def term(number):
    if number is None:
        return ""
    kind, x = number
    if kind == "boolean":
        text = str(x).lower()
    elif kind in BINARY:
        text = repr(float(x)).replace("inf", "INF")
    else:
        places = x.denominator.bit_length() - 1
        digits = str(int(abs(x) * 10**places)).zfill(places + 1)
        text = "-" * (x < 0) + (f"{digits[:-places]}.{digits[-places:]}".rstrip("0") if places else digits)
    return f'"{text}"^^<http://www.w3.org/2001/XMLSchema#{kind}>'


def cast(kind, number):
    source, x = number
    if kind in BINARY:
        return kind, nearest(kind, x)
    if abs(x) == math.inf:
        return None
    if kind == "integer":
        return fitted(kind, x)
    if source in BINARY:
        closest = Fraction(math.ceil(abs(x) * ONE - HALF) * (1 if x > 0 else -1), ONE)
        return (kind, closest) if closest else fitted(kind, x)
    return kind, x


def typed(x):
    kind = random.choice(TYPES)
    return kind, nearest(kind, x) if kind in BINARY else Fraction(math.trunc(x)) if kind == "integer" else x


def draw():
    digits = random.choice([1, 4, 7, 9, 15, 17, 18, 19, 20, 25, 40])
    x = random.choice([
        Fraction(random.randrange(10**digits), 10 ** random.randrange(digits + 3)),
        Fraction(random.randrange(10**digits)),
        random.randrange(100) + HALF,
        Fraction(2) ** random.choice([24, 53, 63, 64, 128, -19, -150]),
        Fraction(10) ** random.choice([-400, -60, -44, -19, -18, 20, 39, 400]),
        Fraction(2**127, ONE),
    ])
    return nudged(x) * random.choice([1, -1])


def nudged(x):
    return x + random.choice([0, 0, 1, -1]) * Fraction(1, 10 ** random.choice([0, 9, 17, 18, 19, 30]))


def cases(a, b):
    for kind in TYPES:
        yield f"xsd:{kind}(?a)", cast(kind, a)
    yield "xsd:boolean(?a)", ("boolean", a[1] != 0)
    kind = max(a[0], b[0], key=TYPES.index)
    x, y = (nearest(kind, it[1]) if kind in BINARY else it[1] for it in (a, b))
    for sign, test in [("<", operator.lt), ("=", operator.eq), (">=", operator.ge)]:
        yield f"?a {sign} ?b", ("boolean", test(x, y))
    if math.inf in (abs(x), abs(y)):
        return
    for sign, compute in [("+", operator.add), ("-", operator.sub), ("*", operator.mul)]:
        yield f"?a {sign} ?b", fitted(kind, compute(x, y))
    if y != 0:
        yield "?a / ?b", fitted("decimal" if kind == "integer" else kind, x / y)
    for name, whole in [("FLOOR", math.floor), ("CEIL", math.ceil), ("ROUND", lambda x: math.floor(x + HALF))]:
        yield f"{name}(?a)", fitted(a[0], Fraction(whole(a[1])))


random.seed(1)
for _ in range(6000):
    first = draw()
    a, b = typed(first), typed(random.choice([nudged(first), draw()]))
    for expression, result in cases(a, b):
        print(expression, term(a), term(b), term(result), sep="\t")
