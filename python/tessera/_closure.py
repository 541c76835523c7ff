"""What a closure offers, wherever it is."""

import os
import re
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from tempfile import TemporaryDirectory
from typing import TypeAlias

import pandas
import rdflib

from ._answers import spelling_of, to_frame, to_rdflib_term
from ._native import InputError
from ._proof import Proof
from ._report import Report

Path: TypeAlias = str | os.PathLike[str]
Data: TypeAlias = Path | rdflib.Graph | Iterable[Path | rdflib.Graph]
"""A file in any syntax that tessera reads, an rdflib graph or dataset, or several of those."""


class Closure(ABC):
    """Some triples and all that the rules derive from them. `reason` and `connect` give one."""

    def query(self, sparql: str, *, infer: bool = True, canonical: bool = False, raw: bool = False) -> pandas.DataFrame:
        """The answer, with a column for each variable; for a graph, `subject`, `predicate` and `object`.

        IRIs and text are strings; numbers, booleans, dates and times are Python's, where it has one that is exact.
        With `raw`, each term is a string as in N-Triples, which loses nothing. Without `infer`, only asserted triples are
        seen. With `canonical`, equal terms are seen as one, so that a count counts things and not their names.
        """
        return to_frame(self._query(sparql, infer, canonical), raw)

    def ask(self, sparql: str, *, infer: bool = True, canonical: bool = False) -> bool:
        """The answer to an ASK query."""
        answer = self._query(sparql, infer, canonical).strip()
        if answer not in ("true", "false"):
            raise InputError("that is no ASK query: use query()")
        return answer == "true"

    def explain(self, subject: str, predicate: str, object: object) -> Proof:
        """Why a fact holds. Raises `InputError` if it does not.

        Each term is an IRI, a name whose prefix is well known or was in a file, a term as in N-Triples,
        or one of rdflib's. The object may also be a number, a boolean or a date, however the data spells it.
        """
        terms = [to_text(term) for term in (subject, predicate, object)]
        try:
            return Proof.from_json(self._explain(terms))
        except InputError as error:
            # The message has the terms in full, whichever prefixes they were given with.
            absent = re.search(r'(<\S*>|_:\S+) (<\S*>) ".* does not hold', str(error))
            if not absent or isinstance(object, str):
                raise
            about = re.sub("^_:(.*)", r"<urn:tessera:blank:\1>", absent[1])
            literals = f"SELECT ?o {{ VALUES ?s {{ {about} }} ?s {absent[2]} ?o FILTER isLiteral(?o) }}"
            stored = spelling_of(_plain(object), self._query(literals, True, False))
            if stored is None:
                raise
        return Proof.from_json(self._explain([*terms[:2], stored]))

    def validate(self, shapes: Data | None = None, *, infer: bool = False) -> Report:
        """Checks what is asserted against SHACL `shapes`, by default a cluster's standing ones.

        With `infer`, the canonical form of the closure is checked instead.
        """
        with as_files(() if shapes is None else shapes) as files:
            if shapes is not None and not files:
                raise InputError("the list of shapes is empty, so nothing would be validated")
            return Report(self._validate(files, infer))

    @abstractmethod
    def extend(self, data: Data, *, graph: str | None = None, imports: bool | Path = True) -> None:
        """Adds `data`, and derives only what is new.

        Triples that name no graph go in `graph`. With `imports`, `owl:imports` is followed through local catalogs.
        If it is a folder, imports may lie there too, and not only in or below that of their input.
        """

    def export(
        self,
        path: Path,
        *,
        canonical: bool = False,
        asserted: bool = False,
        inferred: bool = False,
        graphs: str | Iterable[str] | None = None,
    ) -> None:
        """Writes to a file or to s3://, as .nt or .parquet. Text is compressed if `path` ends in .gz, .zst, .bz2 or .xz.

        With `canonical`, equal terms are written as one. Or write only what is `inferred`, or what is `asserted`, perhaps only in
        the `graphs` of some patterns. That has its graphs in .nq, .trig and .parquet. The ending of another format is an `InputError`.
        """
        patterns = [str(it) for it in ([graphs] if isinstance(graphs, str) else graphs or ())]
        if graphs is not None and not patterns:
            raise InputError("the list of graphs is empty")
        if canonical + inferred + (asserted or bool(patterns)) > 1:
            raise InputError("give only one of canonical, inferred, and asserted or graphs")
        self._export(_place(path), canonical, (asserted, inferred, patterns))

    def save(self, sparql: str, path: Path, *, infer: bool = True, canonical: bool = False) -> None:
        """Writes the answer to a file or to s3://, without holding it: as .parquet with typed columns, .csv, .tsv, .json, .xml or .nt."""
        self._save(sparql, _place(path), infer, canonical)

    def to_rdflib(self, *, canonical: bool = False) -> rdflib.Graph:
        """What `export` would write, as a graph."""
        graph = rdflib.Graph()
        with self._exported(canonical) as lines:
            for line in lines:
                subject, predicate, object = map(to_rdflib_term, line[:-3].split(" ", 2))
                graph.add((subject, predicate, object))
        return graph

    def __len__(self) -> int:
        """The number of triples."""
        return int(self.query("SELECT (COUNT(*) AS ?triples) { ?s ?p ?o }")["triples"][0])

    @contextmanager
    def _exported(self, canonical: bool) -> Iterator[Iterable[str]]:
        with TemporaryDirectory() as folder:
            path = os.path.join(folder, "closure.nt")
            self._export(path, canonical, (False, False, []))
            with open(path, encoding="utf-8", newline="\n") as lines:
                yield lines

    @abstractmethod
    def _query(self, sparql: str, infer: bool, canonical: bool) -> str:
        """The answer as tab-separated values, or as N-Triples if it is a graph."""

    @abstractmethod
    def _explain(self, terms: list[str]) -> str:
        """The proof as JSON."""

    @abstractmethod
    def _validate(self, shapes: list[str], infer: bool) -> str:
        """The report as Turtle."""

    @abstractmethod
    def _export(self, path: str, canonical: bool, part: tuple[bool, bool, list[str]]) -> None:
        """The `part` is whether only asserted, whether only inferred, and the patterns of graphs."""

    @abstractmethod
    def _save(self, sparql: str, path: str, infer: bool, canonical: bool) -> None: ...


def _place(path: Path) -> str:
    """An address stays as it is."""
    return path if isinstance(path, str) and re.match(r"(s3|https?)://", path) else os.path.abspath(path)


def as_list(data: Data) -> list[Path | rdflib.Graph]:
    return [data] if isinstance(data, (str, os.PathLike, rdflib.Graph)) else list(data)


@contextmanager
def as_files(data: Data) -> Iterator[list[str]]:
    """The paths of `data`, with rdflib's graphs in temporary files."""
    with TemporaryDirectory() as folder:
        yield [_to_file(item, os.path.join(folder, str(index))) for index, item in enumerate(as_list(data))]


def _to_file(item: Path | rdflib.Graph, folder: str) -> str:
    if not isinstance(item, rdflib.Graph):
        return _place(item)
    syntax, extension = ("nquads", "nq") if item.context_aware else ("nt", "nt")
    # In order, so that a cluster knows the same graph when it is sent again.
    lines = sorted(item.serialize(format=syntax, encoding="utf-8").splitlines(keepends=True))
    if isinstance(item, rdflib.ConjunctiveGraph) and not isinstance(item, rdflib.Dataset):
        # It makes up a name for the graph of the triples that were given none.
        if isinstance(name := item.default_context.identifier, rdflib.BNode):
            ending = f" {name.n3()} .\n".encode()
            lines = [line.removesuffix(ending) + b" .\n" if line.endswith(ending) else line for line in lines]
    os.mkdir(folder)
    path = os.path.join(folder, f"rdflib-0.{extension}")
    with open(path, "wb") as file:
        file.writelines(lines)
    return path


def _plain(value: object) -> object:
    """A frame gives its numbers as numpy's."""
    return value.item() if hasattr(value, "item") else value


def to_text(term: object) -> str:
    if not isinstance(term, str):
        term = rdflib.Literal(_plain(term))
    if isinstance(term, rdflib.Literal):
        # Its own n3() may write Turtle's long strings.
        graph = rdflib.Graph().add((rdflib.RDF.nil, rdflib.RDF.value, term))
        return graph.serialize(format="nt").split(" ", 2)[2].rstrip("\n")[:-2]
    return term.n3() if isinstance(term, rdflib.term.Node) else term
