"""The closure of a cluster, by way of the `tessera` command, which knows how to retry and to turn to another node."""

import importlib.metadata
import os
import subprocess
import warnings
from collections.abc import Iterable
from functools import cache

from ._closure import Closure, Path
from ._native import Error, InputError


def connect(
    url: str | Iterable[str] | None = None,
    *,
    token: str | None = None,
    version: int | None = None,
    ca_file: Path | None = None,
    timeout: int | None = None,
) -> "Cluster":
    """The closure that a cluster has published last, or its `version`. Nothing is sent yet.

    `url` names one or more nodes. It, `token` and `ca_file` default to TESSERA_URL, TESSERA_TOKEN and TESSERA_CA_FILE.
    A query may take `timeout` seconds, 60 by default.
    """
    settings = {
        "TESSERA_URL": url if url is None or isinstance(url, str) else ",".join(url),
        "TESSERA_TOKEN": token,
        "TESSERA_CA_FILE": ca_file,
    }
    return Cluster({name: os.fspath(value) for name, value in settings.items() if value is not None}, version, timeout)


class Cluster(Closure):
    """What `connect` gives. `extend` saves each file as a batch, and returns once a version has them all."""

    def __init__(self, environment: dict[str, str], version: int | None, timeout: int | None) -> None:
        self._environment = environment
        self._version = [] if version is None else [f"--version={version}"]
        self._timeout = [] if timeout is None else [f"--timeout={timeout}"]

    def __repr__(self) -> str:
        return f"<tessera.Cluster at {self._environment.get('TESSERA_URL', 'the default URL')}>"

    def command(self, *arguments: str) -> str:
        """What any `tessera` command prints for this cluster, as in `command("withdraw", batch)`."""
        return self._run(list(arguments)).stdout.decode()

    def _query(self, sparql: str, infer: bool) -> str:
        options = self._version + self._timeout + ([] if infer else ["--no-infer"])
        return self._run(["query", "-", *options], sparql).stdout.decode()

    def _explain(self, terms: list[str]) -> str:
        return self.command("explain", "--json", *self._version, "--", *terms)

    def _extend(self, files: list[str], graph: str | None, imports: bool) -> None:
        if self._version:
            raise InputError("a published version never changes: connect without `version`")
        options = ([] if graph is None else [f"--graph={graph}"]) + ([] if imports else ["--no-imports"])
        for line in self._run(["ingest", *options, *files]).stderr.decode().splitlines() if files else []:
            if line.startswith("not found"):
                warnings.warn(line, stacklevel=3)
        self.command("run")

    def _export(self, path: str, canonical: bool) -> None:
        self.command("export", f"--output={path}", *self._version, *(["--canonical"] if canonical else []))

    def _run(self, arguments: list[str], stdin: str = "") -> subprocess.CompletedProcess[bytes]:
        environment = os.environ | self._environment
        done = subprocess.run([_executable(), *arguments], input=stdin.encode(), capture_output=True, env=environment)
        if done.returncode != 0:
            message = ("\n" + done.stderr.decode()).split("\nerror: ", 1)[-1].strip()
            raise (InputError if done.returncode == 2 else Error)(message)
        return done


@cache
def _executable() -> str:
    """The one that came with this package, which need not be on the PATH."""
    files = importlib.metadata.files("tessera-reasoner") or []
    return next((str(file.locate()) for file in files if file.name == "tessera"), "tessera")
