"""The closure of a cluster, by way of the `tessera` command, which knows how to retry and to turn to another node."""

import importlib.metadata
import json
import os
import re
import subprocess
import warnings
from collections.abc import Iterable
from datetime import datetime, timedelta
from functools import cache
from tempfile import TemporaryDirectory
from typing import Any

import pandas
import rdflib

from ._answers import to_frame
from ._closure import Closure, Data, Path, as_files, as_list, to_text
from ._native import Error, InputError

# What `tessera ingest` says of a file that it has saved before.
_PASSED_OVER = " has not changed"
_ERASURE = " before an erasure"
_WARNINGS = ("warning: ", "not found", "left out", "No purge reaches", "Earlier data was archived")
_READS = ("query", "search", "export", "diff", "explain", "graphs", "validate", "verify")
# The commands that a dataset runs without its name. They change no graph.
_BESIDE_DATASETS = (("status",), ("batches",), ("queries",), ("run",), ("tag",), ("draft", "list"), ("dataset", "list"))


def connect(
    url: str | Iterable[str] | None = None,
    *,
    token: str | None = None,
    version: int | str | None = None,
    at: datetime | None = None,
    dataset: str | None = None,
    ca_file: Path | None = None,
    timeout: int | None = None,
) -> "Cluster":
    """The closure that a cluster has published last, or its `version` (a number or a tag), or its last by the time `at`.

    With a `dataset`, it is the closure of that dataset's graphs alone. Nothing is sent yet.

    `url` names one or more nodes. It, `token` and `ca_file` default to TESSERA_URL, TESSERA_TOKEN and TESSERA_CA_FILE.
    A query may take `timeout` seconds, 60 by default.
    """
    settings = {
        "TESSERA_URL": url if url is None or isinstance(url, str) else ",".join(url),
        "TESSERA_TOKEN": token,
        "TESSERA_CA_FILE": ca_file,
    }
    environment = {name: os.fspath(value) for name, value in settings.items() if value is not None}
    pinned = _options(version=version, at=at.astimezone().isoformat() if at else None)
    return Cluster(environment, pinned, timeout) if dataset is None else Dataset(dataset, environment, pinned, timeout)


def map_tables(mapping: Path, output: Path, *, tables: Path | None = None, limit: int | None = None) -> None:
    """Writes the triples that an RML `mapping` makes of its tables, or of the first `limit` rows of each. It needs no cluster.

    `tables` is the folder or address in which they lie, if that is not where the mapping says.
    """
    places = [os.fspath(it) for it in (mapping, tables) if it is not None]
    connect()._change(["map", *_options(output=_path(output), limit=limit), "--", *places])


class Cluster(Closure):
    """What `connect` gives. `extend` saves each file as a batch, and returns once a version has them all."""

    def __init__(self, environment: dict[str, str], version: list[str], timeout: int | None) -> None:
        self._environment = environment
        self._version = version
        self._timeout = timeout

    def __repr__(self) -> str:
        return f"<tessera.Cluster at {self._environment.get('TESSERA_URL', 'the default URL')}>"

    def update(
        self,
        sparql: str,
        *,
        infer: bool = True,
        canonical: bool = False,
        only_unnamed: bool = False,
        if_version: int | None = None,
        batch: str | None = None,
        wait: bool = True,
        reason: str | None = None,
    ) -> dict[str, Any]:
        """Applies a SPARQL update, and gives its `batch`, `version`, `added`, `deleted` and `still_holding`.

        A DELETE that names no graph is from every graph, unless `only_unnamed`. With `if_version` the update is refused
        if anything has changed since. With a `batch` id it takes effect only once. Without `wait` it is only saved.
        `corrections` shows the `reason`.
        """
        options = _options(no_infer=not infer, canonical=canonical, only_unnamed=only_unnamed, no_wait=not wait)
        options += _options(if_version=if_version, id=batch, timeout=self._timeout, reason=reason)
        return dict(json.loads(self._change(["update", "-", "--unframed", "--json", *options], sparql).stdout))

    def extend(
        self,
        data: Data,
        *,
        graph: str | None = None,
        imports: bool | Path = True,
        again: bool = False,
        edit: bool = False,
        reason: str | None = None,
        mapping: Path | None = None,
    ) -> None:
        """Adds `data`, as `Closure.extend` does. It may also be folders and addresses, or the place of the tables of an RML `mapping`.

        Rows for a graph that `replace` has filled are an `InputError`, unless they are an `edit`, which may have a `reason`.
        So is a file that has been saved before and is no longer all asserted, unless `again`.
        An rdflib graph is always applied, and so is a patch that comes after one in `data`.
        """
        items = as_list(data)
        with as_files(items) as files:
            options = _options(again=again, edit=edit, reason=reason, map=_path(mapping)) + _again_for(items, files)
            self._ingest(files, None if graph is None else str(graph), imports, options)
        self._take_effect()

    def replace(
        self,
        graph: str,
        data: Data,
        *,
        imports: bool | Path = True,
        force: bool = False,
        again: bool = False,
        one_scope: bool = False,
        mapping: Path | None = None,
    ) -> None:
        """Makes all of `data` together the release of the source `graph`. Each of its imports replaces the graph of its own IRI.

        Unless `force`, data that would leave under a tenth of a graph is taken for a failed download, and is an `InputError`.
        So is data that loses more than `expect` allows.
        Edits of the graph outlive its releases, unless `again` ends them.
        With `one_scope`, a blank node's label means the same node in all files. `data` and `mapping` are as for `extend`.
        """
        with as_files(data) as files:
            if not files and mapping is None:
                raise InputError("there is no file to replace the graph with. To empty it, force an empty rdflib.Graph")
            options = _options(replace=True, force=force, again=again, one_scope=one_scope, map=_path(mapping))
            self._ingest(files, str(graph), imports, options)
        self._take_effect()

    def release(
        self,
        source: str,
        data: Data,
        *,
        force: bool = False,
        again: bool = False,
        one_scope: bool = False,
        mapping: Path | None = None,
    ) -> None:
        """As `replace`, for quads. The source of this name owns each graph that `data` has, and one that it lacks is emptied."""
        with as_files(data) as files:
            if not files and mapping is None:
                raise InputError("there is no file for the release")
            options = _options(replace=True, source=source, force=force, again=again, one_scope=one_scope)
            self._ingest(files, None, False, options + _options(map=_path(mapping)))
        self._take_effect()

    def patch(self, source: str, data: Data, *, force: bool = False, again: bool = False) -> None:
        """Makes the next releases of `source` from the publisher's own RDF Patches. They are no edits, so curators' corrections stay.

        A patch that has been saved, and is no longer the latest release, is an `InputError` unless `again`. `force` is as in `replace`.
        """
        with as_files(data) as files:
            self._ingest(files, None, False, _options(source=str(source), force=force, again=again))
        self._take_effect()

    def withdraw(self, *batches: str) -> None:
        """Takes these batches back, and returns once a version lacks them."""
        self._change(["withdraw", "--", *batches])
        self._take_effect()

    def run(self, *, rebuild: bool = False) -> dict[str, Any]:
        """Publishes a version with every saved batch, and gives the run's report."""
        return dict(json.loads(self._change(["run", "--json", *_options(rebuild=rebuild)]).stdout))

    def erase(
        self, *terms: str, drop_tags: bool = False, purge: bool = True, block: bool = False, unclear: str | None = None
    ) -> None:
        """Deletes all that is asserted about these terms and their aliases, and purges. It cannot be undone.

        Each term is written in full. If no batch has one of them, it may be misspelt, so that is an `InputError` and nothing is erased.
        Without `purge` the triples are only deleted, until a later purge. The terms are blocked, with or without `block`.
        If a linked node has further triples, that is an `InputError`, unless `unclear` is "keep" or "erase".
        """
        self._require_whole("erase")
        options = _options(drop_tags=drop_tags, no_purge=not purge, block=block, unclear=unclear)
        self._change(["erase", "--yes", *options, "--", *map(to_text, terms)])

    def set_shapes(self, shapes: Data, *, infer: bool = False) -> None:
        """Makes these the standing SHACL shapes. With `infer` they are for the closure, and not just for what is asserted."""
        self._require_whole("set_shapes")
        with as_files(shapes) as files:
            self._change(["admin", "shapes", *_options(infer=infer), *files])

    def draft(self, name: str) -> "Draft":
        """The draft of this name, which its first change creates. Nobody else sees its changes until it is published."""
        self._require_whole("draft")
        return Draft(name, self._environment, self._timeout)

    def drafts(self) -> pandas.DataFrame:
        """Each draft's owner, age, base and changes."""
        return pandas.DataFrame(map(json.loads, self._lines("draft", "list", "--json")))

    def dataset(self, name: str) -> "Dataset":
        """The closure of the graphs of this dataset alone."""
        self._require_whole("dataset", may_be_pinned=True)
        return Dataset(name, self._environment, self._version, self._timeout)

    def datasets(self) -> pandas.DataFrame:
        """Each dataset's graphs, rules and size."""
        return pandas.DataFrame(map(json.loads, self._lines("dataset", "list", "--json")))

    def create_dataset(self, name: str, graphs: str | Iterable[str], *, rules: Path | Iterable[Path] = ()) -> "Dataset":
        """Gives the graphs of these patterns a closure of their own, and returns once a version has it.

        Without `rules` it has the cluster's, less the `.srl` files.
        """
        self._require_whole("create_dataset")
        options = [f"--graphs={pattern}" for pattern in ([graphs] if isinstance(graphs, str) else graphs)]
        options += [f"--rules={os.fspath(it)}" for it in ([rules] if isinstance(rules, str | os.PathLike) else rules)]
        self._change(["dataset", "create", *options, "--", name])
        self.run()
        return self.dataset(name)

    def protect(self, *patterns: str, remove: bool = False) -> list[str]:
        """Has these graphs change only by publishing a draft, or lifts that. Gives all patterns: IRIs, or their starts followed by *."""
        self._require_whole("protect", may_be_pinned=not patterns)
        return self._lines("admin", "protect", *_options(remove=remove), "--", *patterns)

    def expect(
        self,
        *patterns: str,
        max_loss_percent: float | None = None,
        min_triples: int | None = None,
        every: timedelta | None = None,
        remove: bool = False,
    ) -> dict[str, Any]:
        """Says how much the sources of these graphs may lose in one release, and how often they deliver. Gives that for all patterns.

        The limit holds for the whole source, and for each predicate and class that has `min_triples`, by default 100.
        """
        self._require_whole("expect", may_be_pinned=not patterns)
        loss = None if max_loss_percent is None else f"{max_loss_percent}%"
        period = None if every is None else f"{int(every.total_seconds())}s"
        options = _options(max_loss=loss, min_triples=min_triples, every=period, remove=remove)
        return dict(json.loads(self._printed("admin", "expect", "--json", *options, "--", *patterns)))

    def tag(self, name: str, version: int | None = None, *, delete: bool = False) -> None:
        """Keeps a version, by default the latest, until the tag is deleted. `connect(version=name)` reads it."""
        self._change(["tag", *_options(version=version, delete=delete), "--", name])

    def tags(self) -> dict[str, int]:
        """The version of each tag."""
        return dict(json.loads(self._printed("tag", "--json")))

    def batches(self) -> pandas.DataFrame:
        """The record of each batch, in the order in which they take effect."""
        return pandas.DataFrame(map(json.loads, self._lines("batches", "--json")))

    def sources(self) -> pandas.DataFrame:
        """Each source's graphs, the record of its head, and how many corrections it has in each state."""
        return pandas.DataFrame(map(json.loads, self._lines("sources", "--json")))

    def corrections(self, *, graph: str | None = None, state: str | None = None) -> pandas.DataFrame:
        """The edits of sources' graphs, each with its `reason`, its first `rows` and its `state`: applies, agreed or conflict."""
        listed = self._lines("corrections", "--json", *_options(graph=graph, state=state))
        return pandas.DataFrame(map(json.loads, listed))

    def retire(self, *corrections: str) -> None:
        """Ends these corrections, by their `batch`, and returns once a version lacks them."""
        self._change(["corrections", "retire", "--", *corrections])
        self._take_effect()

    def graphs(self) -> pandas.DataFrame:
        """The graphs and their sizes. The unnamed one has no `graph`."""
        listed = map(json.loads, self._lines("graphs", "--json", *self._version))
        return pandas.DataFrame([(it["graph"], it["triples"]) for it in listed], columns=["graph", "triples"])

    def changes(
        self,
        since: int | None = None,
        *,
        canonical: bool = False,
        raw: bool = False,
        copy: Path | rdflib.Graph | None = None,
    ) -> pandas.DataFrame:
        """The triples that were `added`, or else removed, since that version or the one before.

        If those changes are gone, as after a purge, they are found by comparing with your `copy` of version `since`:
        a file of N-Triples, or a graph.
        """
        with as_files(() if copy is None else copy) as files:
            options = _options(since=since, canonical=canonical, copy=next(iter(files), None))
            rows = self._lines("diff", *self._version, *options)
        frame = to_frame("".join(row[2:] + "\n" for row in rows), raw)
        return frame.assign(added=pandas.Series([row.startswith("A") for row in rows], dtype=bool))

    def status(self) -> dict[str, Any]:
        """The state of the cluster, with its latest `version`."""
        return dict(json.loads(self._printed("status", "--json")))

    def command(self, *arguments: str) -> str:
        """What any `tessera` command prints for this cluster, as in `command("verify")`."""
        is_read = bool(arguments) and arguments[0] in _READS
        return self._printed(*arguments[:1], *(self._version if is_read else []), *arguments[1:])

    def _printed(self, *arguments: str) -> str:
        return _unframed(self._run(list(arguments)).stdout)

    def _require_whole(self, method: str, *, may_be_pinned: bool = False) -> None:
        """Refuses a method that would reach beyond this draft, dataset or version."""
        if isinstance(self, Draft | Dataset):
            raise InputError(f"{method}() would reach beyond {self!r}: call it on the whole cluster")
        if self._version and not may_be_pinned:
            raise InputError(f"{method}() would reach beyond this version: connect without `version` or `at`")

    def _lines(self, *arguments: str) -> list[str]:
        return self._printed(*arguments).split("\n")[:-1]

    def _query(self, sparql: str, infer: bool, canonical: bool) -> str:
        options = self._version + _options(timeout=self._timeout, no_infer=not infer, canonical=canonical)
        return _unframed(self._run(["query", "-", *options], sparql).stdout)

    def _explain(self, terms: list[str]) -> str:
        return self._printed("explain", "--json", *self._version, "--", *terms)

    def _validate(self, shapes: list[str], infer: bool) -> str:
        with TemporaryDirectory() as folder:
            path = os.path.join(folder, "report.ttl")
            options = self._version + _options(infer=infer, output=path)
            try:
                self._printed("validate", *options, *(f"--shapes={file}" for file in shapes))
            except Error:
                # The command also fails if the data does not conform. The file appears only once it is whole.
                if not os.path.exists(path):
                    raise
            with open(path, encoding="utf-8", newline="\n") as report:
                return report.read()

    def _ingest(self, files: list[str], graph: str | None, imports: bool | Path, options: list[str]) -> None:
        trusted = None if isinstance(imports, bool) else os.fspath(imports)
        options = options + _options(graph=graph, no_imports=not imports, imports_from=trusted)
        self._change(["ingest", *options, *files])

    def _take_effect(self) -> None:
        self.run()

    def _export(self, path: str, canonical: bool, part: tuple[bool, bool, list[str]]) -> None:
        options = _options(output=path, canonical=canonical, asserted=part[0], inferred=part[1])
        self._printed("export", *self._version, *options, *(f"--graphs={pattern}" for pattern in part[2]))

    def _save(self, sparql: str, path: str, infer: bool, canonical: bool) -> None:
        options = _options(output=path, timeout=self._timeout, no_infer=not infer, canonical=canonical)
        self._run(["query", "-", *self._version, *options], sparql)

    def _change(self, arguments: list[str], stdin: str = "") -> subprocess.CompletedProcess[bytes]:
        if self._version:
            raise InputError("a published version never changes: connect without `version`")
        done = self._run(arguments, stdin)
        _warn(done.stderr.decode())
        return done

    def _run(self, arguments: list[str], stdin: str = "") -> subprocess.CompletedProcess[bytes]:
        environment = os.environ | self._environment
        done = subprocess.run([_executable(), *arguments], input=stdin.encode(), capture_output=True, env=environment)
        if done.returncode != 0:
            message = ("\n" + done.stderr.decode()).split("\nerror: ", 1)[-1].strip()
            if arguments[0] == "ingest":
                message = message.replace("--again", "again=True").replace("--edit,", "edit=True,")
            raise (InputError if done.returncode == 2 else Error)(message)
        return done


class Draft(Cluster):
    """What `Cluster.draft` gives. Changes go to the draft, and reads see it. `run` makes the latest version its base."""

    def __init__(self, name: str, environment: dict[str, str], timeout: int | None) -> None:
        super().__init__(environment, [], timeout)
        self.name = name

    def __repr__(self) -> str:
        return f"<tessera.Draft {self.name}>"

    def publish(self, *, if_version: int | None = None, force: bool = False) -> dict[str, Any]:
        """Puts all of its changes into one version, and gives that version's record.

        It is refused if it brings a contradiction, a violation or a conflict, unless `force`, or if anything has changed since `if_version`.
        """
        options = _options(if_match=if_version, force=force)
        return dict(json.loads(self._printed("draft", "publish", "--json", *options, "--", self.name)))

    def discard(self) -> None:
        """Drops it, with all of its changes."""
        self._printed("draft", "discard", "--", self.name)

    def _take_effect(self) -> None:
        """The next read does that, and leaves the base as it is."""

    def _run(self, arguments: list[str], stdin: str = "") -> subprocess.CompletedProcess[bytes]:
        if arguments[0] in ("draft", "status"):
            return super()._run(arguments, stdin)
        # A command that takes no draft is refused, and so cannot change the live data by mistake.
        words = 2 if arguments[0] == "admin" or arguments[:2] == ["corrections", "retire"] else 1
        return super()._run([*arguments[:words], f"--draft={self.name}", *arguments[words:]], stdin)


class Dataset(Cluster):
    """What `Cluster.dataset` gives. Reads see only its graphs, and a write that would change another is an `InputError`."""

    def __init__(self, name: str, environment: dict[str, str], version: list[str], timeout: int | None) -> None:
        super().__init__(environment, version, timeout)
        self.name = name

    def __repr__(self) -> str:
        return f"<tessera.Dataset {self.name}>"

    def drop(self) -> None:
        """Takes it out of all versions. Its graphs stay."""
        Cluster(self._environment, self._version, self._timeout)._change(["dataset", "drop", "--", self.name])

    def _run(self, arguments: list[str], stdin: str = "") -> subprocess.CompletedProcess[bytes]:
        if any(tuple(arguments[: len(words)]) == words for words in _BESIDE_DATASETS):
            return super()._run(arguments, stdin)
        # A command that takes no dataset is refused, and so cannot change other graphs by mistake.
        return super()._run([arguments[0], f"--dataset={self.name}", *arguments[1:]], stdin)


def _unframed(output: bytes) -> str:
    """Without the last line by which RDF in a pipe shows that it is whole."""
    return re.sub(r"(?m)^# end\n\Z", "", output.decode())


def _warn(stderr: str) -> None:
    # An indented line continues the one before.
    for line in re.split(r"\n(?! )", stderr):
        if line.startswith(_WARNINGS) or _PASSED_OVER in line or _ERASURE in line:
            warnings.warn(line.replace("--again", "again=True"), stacklevel=5)


def _again_for(items: list[Path | rdflib.Graph], files: list[str]) -> list[str]:
    """The graphs, and the patches after one, which may be meant to correct it."""
    options: list[str] = []
    for item, file in zip(items, files, strict=True):
        if isinstance(item, rdflib.Graph) or (options and re.search(r"\.rdfp(\.\w+)?$", file, re.IGNORECASE)):
            options.append(f"--again-for={file}")
    return options


def _path(path: Path | None) -> str | None:
    return None if path is None else os.fspath(path)


def _options(**values: str | int | bool | None) -> list[str]:
    """As the command line takes them. True is a switch, and False and None are left out."""
    given = {
        name.replace("_", "-"): value for name, value in values.items() if value is not None and value is not False
    }
    return [f"--{name}" if value is True else f"--{name}={value}" for name, value in given.items()]


@cache
def _executable() -> str:
    """The one that came with this package, which need not be on the PATH."""
    files = importlib.metadata.files("tessera-reasoner") or []
    return next((str(file.locate()) for file in files if file.name == "tessera"), "tessera")
