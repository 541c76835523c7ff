"""A closure in the memory of this process."""

import hashlib
import os
import threading
import warnings
from collections.abc import Iterable

from . import _native
from ._closure import Closure, Data, Path, as_files
from ._cluster import _executable
from ._report import Report


def reason(
    data: Data = (),
    rules: Path | Iterable[Path] = "owl-horst",
    *,
    imports: bool | Path = True,
    workers: int | None = None,
) -> Closure:
    """The closure of `data`, computed in this process. Ctrl-C stops it.

    Each of `rules` is a built-in set, such as rdfs, owl-horst, owl-rl, owl-el or none, or an .n3 or .srl file. `imports` is as
    for `extend`. By default there are 4 `workers`, and more for large files, up to one for each core.
    """
    if os.path.isfile(_executable()) and os.path.isabs(_executable()):
        _native.use_executable(_executable())
    names = [rules] if isinstance(rules, (str, os.PathLike)) else rules
    closure = _Local(_native.Closure([os.fspath(name) for name in names], workers))
    closure.extend(data, imports=imports)
    return closure


def validate(data: Data, shapes: Data, *, imports: bool | Path = True, workers: int | None = None) -> Report:
    """Checks `data` against SHACL `shapes`, in this process and without any rules."""
    return reason(data, "none", imports=imports, workers=workers).validate(shapes)


class _Local(Closure):
    def __init__(self, native: _native.Closure) -> None:
        self._native = native
        self._extending = threading.Lock()
        self._read: set[tuple[object, str | None]] = set()

    def __repr__(self) -> str:
        return "<tessera.Closure in this process>"

    def _query(self, sparql: str, infer: bool, canonical: bool) -> str:
        return self._native.query(sparql, infer, canonical)

    def _explain(self, terms: list[str]) -> str:
        return self._native.explain(terms)

    def _validate(self, shapes: list[str], infer: bool) -> str:
        return self._native.validate(shapes, infer)

    def extend(self, data: Data, *, graph: str | None = None, imports: bool | Path = True) -> None:
        with as_files(data) as files:
            self._extend(files, None if graph is None else str(graph), imports)

    def _extend(self, files: list[str], graph: str | None, imports: bool | Path) -> None:
        trusted = [] if isinstance(imports, bool) else [os.fspath(imports)]
        imported, complaints = _native.imports(files, trusted) if imports else ([], [])
        for complaint in complaints:
            warnings.warn(complaint, stacklevel=3)
        with self._extending:
            # To read a file again would double its blank nodes.
            given = {(_identity(file), graph): file for file in [*files, *map(str, imported)]}
            unread = [file for key, file in given.items() if key not in self._read]
            self._native, notices = self._native.extended(unread, graph)
            self._read.update(given)
        for notice in notices:
            warnings.warn(notice, stacklevel=3)

    def _export(self, path: str, canonical: bool, part: tuple[bool, bool, list[str]]) -> None:
        self._native.export(path, canonical, part)

    def _save(self, sparql: str, path: str, infer: bool, canonical: bool) -> None:
        self._native.save(sparql, path, infer, canonical)


def _identity(file: str) -> object:
    """A file is known by its name and its content, as on a cluster. A pipe is always new."""
    if not os.path.isfile(file) or not os.access(file, os.R_OK):
        return object()
    content = hashlib.sha256()
    with open(file, "rb") as stream:
        while block := stream.read(1 << 20):
            content.update(block)
    return os.path.basename(file), content.digest()
