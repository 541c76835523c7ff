"""Turns the text of an answer into Python's values."""

import json
import re
from functools import cache, lru_cache

import pandas
import rdflib

XSD = "http://www.w3.org/2001/XMLSchema#"
_DECIMAL = r"[+-]?(\d+(\.\d*)?|\.\d+)"
_DATE = r"\d{4}-\d\d-\d\d"
_FRACTION = r"(\.\d{1,6}0*)?"
_TIME = rf"\d\d:\d\d:\d\d{_FRACTION}(Z|[+-]((0\d|1[0-3]):[0-5]\d|14:00))?"
_MONTHS = r"-?P(?=.)(\d+Y)?(\d+M)?"
# rdflib reads the seconds as a float, which has every microsecond up to 2^33.
_DAYS = rf"(\d+D)?(T(?=.)(\d+H)?(\d+M)?(([0-7]?\d{{1,9}}{_FRACTION}|\d{{1,15}})S)?)?"
# The spellings that XML Schema allows and that Python has a value for: no date with a time zone, and no time finer than a
# microsecond. rdflib would make something of many others, such as 1_0 and 2020-W01-1.
_SPELLINGS = {
    XSD + datatype: re.compile(spelling, re.ASCII)
    for datatypes, spelling in [
        ("integer long int short byte nonPositiveInteger negativeInteger", r"[+-]?\d+"),
        ("nonNegativeInteger positiveInteger unsignedLong unsignedInt unsignedShort unsignedByte", r"[+-]?\d+"),
        ("decimal", _DECIMAL),
        ("double float", rf"{_DECIMAL}([eE][+-]?\d+)?|[+-]?INF|NaN"),
        ("gYear", r"\d{4}"),
        ("gYearMonth", r"\d{4}-\d\d"),
        ("date", _DATE),
        ("time", _TIME),
        ("dateTime dateTimeStamp", f"{_DATE}T{_TIME}"),
        ("duration", _MONTHS + _DAYS),
        ("yearMonthDuration", _MONTHS),
        ("dayTimeDuration", f"-?P(?=.){_DAYS}"),
        ("base64Binary", r"[A-Za-z\d+/ ]*([AEIMQUYcgkosw048] ?=|[AQgw] ?= ?=)?"),
    ]
    for datatype in datatypes.split()
}


def to_frame(answer: str, raw: bool) -> pandas.DataFrame:
    """`answer` is tab-separated values, a truth value, or N-Triples."""
    if answer.strip() in ("true", "false"):
        return pandas.DataFrame({"ask": [answer.strip() == "true"]})
    lines = answer.split("\n")[:-1]
    if answer.startswith("\n"):
        return pandas.DataFrame(index=range(len(lines) - 1))
    if answer.startswith("?"):
        names, rows = lines[0].replace("?", "").split("\t"), (line.split("\t") for line in lines[1:])
    else:
        names, rows = ["subject", "predicate", "object"], (line[:-2].split(" ", 2) for line in lines)
    convert = cache(_in_full if raw else _to_value)
    columns = list(zip(*rows)) or [()] * len(names)
    return pandas.DataFrame({name: _to_column(list(map(convert, terms))) for name, terms in zip(names, columns)})


@lru_cache(maxsize=1 << 16)
def to_rdflib_term(term: str) -> rdflib.term.Identifier:
    """`term` is as in N-Triples."""
    if term.startswith("<"):
        return rdflib.URIRef(term[1:-1])
    if term.startswith("_:"):
        return rdflib.BNode(term[2:])
    quoted, _, suffix = term.rpartition('"')
    # tessera writes only escapes that JSON has too.
    text = json.loads(quoted + '"', strict=False)
    if suffix.startswith("@"):
        return rdflib.Literal(text, lang=suffix[1:])
    literal = rdflib.Literal(text, datatype=suffix[3:-1] or None, normalize=False)
    if str(literal) != text:
        # rdflib tidies the spaces of tokens even so, and has no public way to keep them.
        datatype, literal = literal.datatype, rdflib.Literal(text)
        literal._datatype = datatype
    return literal


def spelling_of(value: object, answer: str) -> str | None:
    """A term for which a frame has `value`, among those in the one column of `answer`."""
    for term in answer.split("\n")[1:-1]:
        found = _to_value(term)
        is_alike = isinstance(value, type(found)) and isinstance(value, bool) == isinstance(found, bool)
        if is_alike and (found == value or (found != found and value != value)):
            return _in_full(term)
    return None


def _in_full(term: str) -> str | None:
    """Tab-separated values have numbers and booleans bare, and nothing for a variable that is not bound."""
    if not term or term[0] in '<"_':
        return term or None
    if term in ("true", "false"):
        return f'"{term}"^^<{XSD}boolean>'
    datatype = "double" if "e" in term.lower() else "decimal" if "." in term else "integer"
    return f'"{term}"^^<{XSD}{datatype}>'


def _to_value(term: str) -> object:
    text = _in_full(term)
    if text is None or text.startswith("_:"):
        return text
    if text.startswith("<"):
        return text[1:-1]
    literal = to_rdflib_term(text)
    assert isinstance(literal, rdflib.Literal)
    spelling = _SPELLINGS.get(str(literal.datatype))
    # rdflib would take a boolean "yes" for False.
    if getattr(literal, "ill_typed", False) or (spelling and not spelling.fullmatch(literal)):
        return str(literal)
    value = literal.toPython()
    return str(value) if isinstance(value, rdflib.Literal) else value


def _to_column(values: list[object]) -> "pandas.Series[object]":  # type: ignore[type-var]
    # Left to itself, pandas would round integers to floats wherever one is missing.
    kinds = set(map(type, values))
    return pandas.Series(values, dtype=object if int in kinds and len(kinds) > 1 else None)
