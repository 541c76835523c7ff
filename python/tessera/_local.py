"""A closure in the memory of this process."""

import os
import threading
import warnings
from collections.abc import Iterable

from . import _native
from ._closure import Closure, Data, Path
from ._cluster import _executable


def reason(
    data: Data = (),
    rules: Path | Iterable[Path] = "owl-horst",
    *,
    imports: bool | Path = True,
    workers: int | None = None,
) -> Closure:
    """The closure of `data`, computed in this process. Ctrl-C stops it.

    Each of `rules` is a built-in set, such as rdfs, owl-horst, owl-rl or owl-el, or an .n3 or .srl file. `imports` is as
    for `extend`. By default there are 4 `workers`, and more for large files, up to one for each core.
    """
    if os.path.isfile(_executable()) and os.path.isabs(_executable()):
        _native.use_executable(_executable())
    names = [rules] if isinstance(rules, (str, os.PathLike)) else rules
    closure = _Local(_native.Closure([os.fspath(name) for name in names], workers))
    closure.extend(data, imports=imports)
    return closure


class _Local(Closure):
    def __init__(self, native: _native.Closure) -> None:
        self._native = native
        self._extending = threading.Lock()

    def __repr__(self) -> str:
        return "<tessera.Closure in this process>"

    def _query(self, sparql: str, infer: bool, canonical: bool) -> str:
        return self._native.query(sparql, infer, canonical)

    def _explain(self, terms: list[str]) -> str:
        return self._native.explain(terms)

    def _extend(self, files: list[str], graph: str | None, imports: bool | Path) -> None:
        trusted = [] if isinstance(imports, bool) else [os.fspath(imports)]
        imported, complaints = _native.imports(files, trusted) if imports else ([], [])
        for complaint in complaints:
            warnings.warn(complaint, stacklevel=3)
        with self._extending:
            self._native = self._native.extended([*files, *map(str, imported)], graph)

    def _export(self, path: str, canonical: bool) -> None:
        self._native.export(path, canonical)
