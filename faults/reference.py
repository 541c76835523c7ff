"""What a version should answer: `tessera reference` on its batches, and plain evaluation of queries over that."""

import subprocess
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from . import look_ups, updates
from .heavy_queries import HEAVY_QUERIES
from .history import BLANK, digest
from .queries import QUERIES


@dataclass(frozen=True)
class ChangesSince:
    """Asks for the rows of the patch, in one form, from the version with these contents and rules."""

    form: str
    contents: tuple
    rules: tuple


@dataclass(frozen=True)
class NamedGraph:
    """Asks for what one graph asserts."""

    name: str


@dataclass(frozen=True)
class EffectOf:
    """Asks for what the batch at this position among the contents did."""

    position: int


def closure(binary, folder, contents, rules, graph):
    """`graph` is "asserted" or a form of export. Updates touch only graphs of their own, so they are replayed apart."""
    sent = [(path := Path(folder) / "sent" / f"{content}.nt", path.read_bytes()) for content in contents]
    uploads = [(path, text) for path, text in sent if not updates.is_update(text)]
    edited = updates.replay(text for _, text in sent if updates.is_update(text))
    if graph == "asserted" or not sent:
        texts = [text for _, text in uploads] + [edited]
        return b"".join(dict.fromkeys(line for text in texts for line in text.splitlines(keepends=True)))
    options = [f"--rules={name}" for name in rules] + (["--canonical"] if graph == "canonical" else [])
    command = [binary, "reference", *options, *(path for path, _ in uploads), "-", "--unframed"]
    return subprocess.run(command, input=edited, check=True, capture_output=True).stdout.removesuffix(b"# end\n")


def expected(binary, folder, contents, rules, questions):
    """Maps each question (a form of export, a query's name, a look-up, or one of the classes above) to its answer's digest.

    A question may also be a pair, of a graph and a line: whether that is in it.
    """

    @cache
    def text(graph):
        return closure(binary, folder, contents, rules, graph)

    @cache
    def triples(graph):
        return [line[:-2].split(" ", 2) for line in text(graph).decode().split("\n") if line]

    @cache
    def lines(graph):
        return set(BLANK.sub(b"_:b", text(graph)).splitlines())

    @cache
    def indexed(graph):
        return look_ups.index(triples(graph))

    def updates_among(contents):
        sent = ((Path(folder) / "sent" / f"{content}.nt").read_bytes() for content in contents)
        return list(filter(updates.is_update, sent))

    def answer(question):
        if isinstance(question, ChangesSince):
            old = set(closure(binary, folder, question.contents, question.rules, question.form).splitlines())
            new = set(text(question.form).splitlines())
            return digest(b"\n".join([b"A " + line for line in new - old] + [b"D " + line for line in old - new]))
        if isinstance(question, NamedGraph):
            return digest(updates.replay(updates_among(contents), question.name))
        if isinstance(question, EffectOf):
            holding = set(text("expanded").decode().splitlines())
            return updates.effect(updates_among(contents[: question.position + 1]), holding)
        if isinstance(question, tuple):
            graph, line = question
            return BLANK.sub(b"_:b", line.encode()) in lines(graph)
        if graph := look_ups.graph_of(question):
            return digest(look_ups.answer(question, indexed(graph)))
        query = (QUERIES | HEAVY_QUERIES).get(question)
        return digest(query.answer(triples(query.graph)) if query else text(question))

    return {question: answer(question) for question in questions}
