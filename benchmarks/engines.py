"""How each engine is run on a workload's folder."""
import hashlib
import re
import subprocess
import tempfile
from functools import partial
from pathlib import Path
from typing import NamedTuple

from . import datalog
from .folder import count_lines
from .measure import Failed, Measured, measure

# The peers' compilers take many minutes over longer programs. Soufflé interprets those instead.
COMPILED_RULES_MAX = 500


class Result(NamedTuple):
    run: Measured
    loading_seconds: float
    count: int


class Tessera:
    def __init__(self, binary):
        self.binary = binary

    def reason(self, data, rule_sets, limits, *flags):
        rules = [word for rule_set in rule_sets for word in ("--rules", rule_set)]
        return measure([self.binary, "reason", data, *rules, "--workers", limits.cores, *flags], limits)

    def load(self, data, limits):
        return self.reason(data, ["none"], limits, "--count")

    def run(self, folder, limits):
        loading = self.load(folder.data, limits)
        run = self.reason(folder.data, folder.rule_sets, limits, "--count")
        return Result(run, loading.seconds, int(re.findall(r"^\d+$", run.output, re.MULTILINE)[-1]))

    def closure_peak_bytes(self, folder, limits):
        """The memory that it takes to load the closure with no rules."""
        with tempfile.NamedTemporaryFile(suffix=".nt") as closure:
            self.reason(folder.data, folder.rule_sets, limits, "--output", closure.name)
            return self.load(closure.name, limits).peak_bytes


class Peer:
    """Programs and their executables are kept in `cache` under a hash of their text, so each is compiled once."""

    def __init__(self, binary, cache):
        self.binary, self.cache = binary, cache

    def save(self, lines, suffix):
        text = "\n".join(lines) + "\n"
        source = self.cache / (hashlib.sha256(text.encode()).hexdigest()[:16] + suffix)
        if not source.exists():
            source.write_text(text)
        return source

    def compile(self, source, *flags):
        executable = source.with_suffix("")
        if not executable.exists():
            built = subprocess.run([self.binary, source, *flags, "-o", executable], capture_output=True, text=True)
            if built.returncode:
                raise Failed(f"did not compile: {built.stderr[-300:].strip()!r}")
        return executable


def closure_size(folder, sizes):
    """tessera counts every triple, and the peers only the relations that rules add to."""
    return folder.triples - folder.rows(datalog.counted(folder.rules)) + sum(map(int, sizes))


class Souffle(Peer):
    def __init__(self, binary, cache, **form):
        super().__init__(binary, cache)
        self.form = form

    def prepare(self, folder):
        source = self.save(datalog.to_souffle(folder.rules, folder.inputs, **self.form), ".dl")
        if len(folder.rules) > COMPILED_RULES_MAX:
            return [self.binary, "--no-warn", source]
        return [self.compile(source, "--no-warn", "--jobs=auto")]

    def run(self, folder, limits):
        flags, facts = ["-j", limits.cores], folder.path / "facts"
        only_loading = datalog.to_souffle(datalog.only_loading(folder.rules, folder.inputs), folder.inputs)
        loading = measure([self.binary, "--no-warn", self.save(only_loading, ".dl"), *flags], limits, facts)
        run = measure([*self.prepare(folder), *flags], limits, facts)
        return Result(run, loading.seconds, closure_size(folder, re.findall(r"^r_\w+\t(\d+)$", run.output, re.MULTILINE)))


class FlowLog(Peer):
    def prepare(self, folder):
        if len(folder.rules) > COMPILED_RULES_MAX:
            raise Failed("too many rules to compile")
        source = self.save(datalog.to_flowlog(folder.rules, folder.inputs), ".dl")
        return self.compile(source, "--str-intern", "--fact-dir", ".", "--output-dir", "-")

    def run(self, folder, limits):
        run = measure([self.prepare(folder), "-w", limits.cores], limits, folder.path / "facts")
        units = {"s": 1, "ms": 1e-3, "µs": 1e-6, "ns": 1e-9}
        loading = sum(float(n) * units[unit] for n, unit in re.findall(r"([\d.]+)(\w+):\tData loaded", run.output))
        return Result(run, loading, closure_size(folder, re.findall(r"size=(\d+)", run.output)))


class Nemo(Peer):
    """Nemo gives no sizes of relations, so it exports them. The time that takes is not counted."""

    def derive(self, rules, folder, limits):
        source = self.save(datalog.to_nemo(rules, folder.inputs), ".rls")
        with tempfile.TemporaryDirectory() as exports:
            run = measure([self.binary, source, "--no-warnings", "--export-dir", exports], limits, folder.path / "facts")
            sizes = [count_lines(file) for file in Path(exports).iterdir()]
        export = int(re.search(r"Data export:\s*(\d+)ms", run.output)[1]) / 1000
        return run._replace(seconds=run.seconds - export, cpu_seconds=run.cpu_seconds - export), sizes

    def run(self, folder, limits):
        # Nemo skips the columns that no rule uses, so each input is joined with an empty relation.
        only_loading = [
            datalog.Rule(head, [atom, atom._replace(relation=f"none{len(atom.terms)}")])
            for head, [atom] in datalog.only_loading(folder.rules, folder.inputs)
        ]
        loading, _ = self.derive(only_loading, folder, limits)
        run, sizes = self.derive(folder.rules, folder, limits)
        return Result(run, loading.seconds, closure_size(folder, sizes))


# Each peer, and the name of its binary. No one form of Soufflé's programs is the fastest on all workloads.
PEERS = {
    "souffle": (partial(Souffle, tuned=True), "souffle"),
    "souffle-brie": (partial(Souffle, tuned=True, brie=True), "souffle"),
    "souffle-plain": (Souffle, "souffle"),
    "souffle-plain-brie": (partial(Souffle, brie=True), "souffle"),
    "flowlog": (FlowLog, "flowlog-compiler"),
    "nemo": (Nemo, "nmo"),
}
