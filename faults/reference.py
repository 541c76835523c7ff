"""What a version should answer: `tessera reference` on its batches, and plain evaluation of queries over that."""

import subprocess
from functools import cache
from pathlib import Path

from . import look_ups
from .history import BLANK, digest
from .queries import QUERIES


def expected(binary, folder, contents, rules, questions):
    """Maps each question (a form of export, a query's name or a look-up) to the digest of its answer.

    A question may also be a pair, of a graph and a line: whether that is in it.
    """
    files = [Path(folder) / "sent" / f"{content}.nt" for content in contents]

    @cache
    def text(graph):
        if graph == "asserted" or not files:
            return b"".join(
                dict.fromkeys(line for file in files for line in file.read_bytes().splitlines(keepends=True))
            )
        options = [f"--rules={name}" for name in rules] + (["--canonical"] if graph == "canonical" else [])
        return subprocess.run([binary, "reference", *options, *files], check=True, capture_output=True).stdout

    @cache
    def triples(graph):
        return [line[:-2].split(" ", 2) for line in text(graph).decode().split("\n") if line]

    @cache
    def lines(graph):
        return set(BLANK.sub(b"_:b", text(graph)).splitlines())

    @cache
    def indexed(graph):
        return look_ups.index(triples(graph))

    def answer(question):
        if isinstance(question, tuple):
            graph, line = question
            return BLANK.sub(b"_:b", line.encode()) in lines(graph)
        if graph := look_ups.graph_of(question):
            return digest(look_ups.answer(question, indexed(graph)))
        query = QUERIES.get(question)
        return digest(query.answer(triples(query.graph)) if query else text(question))

    return {question: answer(question) for question in questions}
