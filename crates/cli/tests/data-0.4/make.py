"""Makes the archives in this folder: `python3 make.py BINARY_OF_0.4 FIRST_PORT BINARY_OF_0.3`.

They are laid out as those of `../data-0.3`, and `../backup/fourth_release.rs` opens them. Never make them again with a later build.
`../data-0.5` has the stories `crashed`, `erased` and `corrected` of 0.5: give that binary first, and add `../data-0.5 STORY`.
`../data-0.6` has `crashed` and `nightly` of 0.6, likewise.
FIRST_PORT must be below 10000, such as 2100. The nodes call their old addresses, and would take in another test's empty nodes there.
"""

import json
import os
import shutil
import sys
import tarfile
import tempfile
import time
from importlib import import_module
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path[0] = str(HERE.parent / "data-0.3")
third: Any = import_module("make")
FOURTH_RELEASE, THIRD_RELEASE = third.BINARY, os.path.abspath(sys.argv[3])
GENES = "http://example.org/genes"
FILES = {
    "bank.ttl": ":ann :age 1 . :tube :of :ann ; :says 'orphan' . :bea :age 2 . :cem :age 3 . :dan :age 4, 5 .",
    "doses.ttl": f":ann :dose 2 . :bob :dose {'9' * 1200} .",
    "double.srl": "RULE { ?x :twice ?m } WHERE { ?x :dose ?n SET(?m := 2 * ?n) }",
    "people.ttl": "".join(f"_:a{n} owl:sameAs _:b{n}, _:c{n} ; :number {n} ." for n in range(20)),
    "chain.ttl": """:r owl:propertyChainAxiom (:t :u) ; rdfs:range :Item .
        :A a owl:Class ;
           rdfs:subClassOf [ owl:onProperty :t ; owl:someValuesFrom [ owl:onProperty :u ; owl:someValuesFrom :Box ] ] .
        :B a owl:Class ; owl:equivalentClass [ owl:onProperty :r ; owl:someValuesFrom :Item ] .
        :consent :ends "2027-01-01T12:00:00"^^xsd:dateTime . :sample :under :consent .""",
    "consent.srl": """RULE { ?c a :Lapsed }
        WHERE { ?c :ends ?any NOT { ?c :ends ?t FILTER(?t > "2027-01-01T00:00:00Z"^^xsd:dateTime) } }""",
}


def stop(cluster: Any) -> None:
    for process in cluster.running.values():
        process.terminate()
    while cluster.running:
        assert cluster.running.popitem()[1].wait() == 0


def curated(cluster: Any) -> None:
    """Drafts, a dataset, a tag and sealed records. Leaves a `backup`, an `archive`, and node 2 when it was `killed`."""
    cluster.init()
    cluster.run("admin", "archive", str(cluster.folder / "archive"))
    cluster.run("dataset", "create", "genes", "--graphs", GENES)
    for file in ["schema.ttl", "donors.ttl", "samples.trig", "mistake.ttl"]:
        cluster.ingest(file)
    cluster.ingest("release-1.ttl", "--graph", GENES, "--replace")
    cluster.run("run")
    cluster.run("tag", "cited")
    cluster.run("withdraw", "mistake")
    for number in range(8):
        cluster.update(f"edit-{number}", f"INSERT DATA {{ :e{number} a :Blood ; :donor :bo }}")
    cluster.ingest("release-2.ttl", "--graph", GENES, "--replace", "--draft", "night")
    cluster.run("draft", "publish", "night")
    cluster.kill([2])
    cluster.copy(2, "killed")
    cluster.start([2])
    cluster.wait_ready()
    cluster.ingest("release-3.ttl", "--graph", GENES, "--replace", "--draft", "open")
    cluster.run("update", "--draft", "open", third.PREFIXES + "DELETE WHERE { :s1 :volume ?volume }")
    cluster.run("run", "--rebuild")

    def is_archived() -> bool:
        status = json.loads(cluster.get("/status")[1])
        return bool(status["archive"]["version"] == status["version"] and not status["archive"]["lag_seconds"])

    third.wait_until(is_archived)
    cluster.run("admin", "archive", "--off")
    cluster.run("backup", str(cluster.folder / "backup"))
    cluster.note_answers()
    noted = cluster.folder / "answers.json"
    more = ["/tags", "/versions/cited/triples"]
    more += ["/versions/latest/triples?draft=open"]
    answers = {path: cluster.get(path) for path in more}
    assert all(status == 200 for status, _ in answers.values()), answers
    earlier = {path: it for path, it in json.loads(noted.read_text()).items() if it[0] != 404 or "/runs/" not in path}
    noted.write_text(json.dumps(earlier | answers, indent=0, sort_keys=True))


def crashed(cluster: Any) -> None:
    """The same, but all nodes are killed, so their logs end in commands. Each is then started alone, and stopped."""
    curated(cluster)
    cluster.kill([0, 1, 2])
    for name in ["backup", "archive"]:
        shutil.rmtree(cluster.folder / name)
    for node in range(3):
        cluster.copy(node, f"killed-{node}")
    cluster.data(2).rename(cluster.folder / "latest")
    (cluster.folder / "killed").rename(cluster.data(2))
    fold(cluster, 2)
    cluster.data(2).rename(cluster.folder / "long-ago")
    (cluster.folder / "latest").rename(cluster.data(2))
    for node in range(3):
        fold(cluster, node)


def erased(cluster: Any) -> None:
    """Ann is erased, Bea also blocked, and Cem not purged yet. The release has later edits, a tag and a draft."""
    cluster.init()
    cluster.run("admin", "archive", str(cluster.folder / "archive"))
    cluster.run("dataset", "create", "genes", "--graphs", GENES)
    cluster.run("ingest", "bank.ttl", "--graph", "x:bank", "--replace")
    cluster.ingest("release-1.ttl", "--graph", GENES, "--replace")
    for person, options in [("ann", []), ("bea", ["--block"])]:
        cluster.run("erase", "--yes", f"<http://example.org/{person}>", *options)
    cluster.ingest("release-2.ttl", "--graph", GENES, "--replace")
    cluster.update("correction", "DELETE DATA { GRAPH <x:bank> { :dan :age 4 . :cem :age 3 } }")
    cluster.update("addition", "INSERT DATA { GRAPH <x:bank> { :cem :age 30 } }")
    cluster.ingest("late.ttl", "--graph", "x:bank")
    cluster.run("erase", "--yes", "--no-purge", "<http://example.org/cem>")
    cluster.run("tag", "cited")
    cluster.ingest("release-3.ttl", "--graph", GENES, "--replace", "--draft", "open")
    cluster.run("run", "--draft", "open")
    cluster.run("backup", str(cluster.folder / "backup"))
    third.wait_until(lambda: not json.loads(cluster.get("/status")[1])["archive"]["lag_seconds"])
    cluster.run("admin", "archive", "--off")
    cluster.note_answers()
    noted = cluster.folder / "answers.json"
    more = {it: cluster.get(it) for it in ["/tags", "/versions/cited/triples", "/versions/latest/triples?draft=open"]}
    earlier = {path: it for path, it in json.loads(noted.read_text()).items() if "/runs/" not in path}
    noted.write_text(json.dumps(earlier | more, indent=0, sort_keys=True))
    shutil.copy("bank.ttl", cluster.folder)


def corrected(cluster: Any) -> None:
    """A purge has erased what a correction of the release deleted."""
    cluster.init()
    cluster.run("ingest", "bank.ttl", "--graph", "x:bank", "--replace")
    row = "DATA { GRAPH <x:bank> { :bea :age %d } }"
    cluster.update("correction", f"DELETE {row % 2} ; INSERT {row % 20}")
    cluster.run("admin", "purge")
    shutil.copy("bank.ttl", cluster.folder)


def night(number: int) -> list[str]:
    """Writes the dumps of a night, and returns their names. Each has all the patients, and one new test."""
    tests = "".join(f":test{n} :patient :{['ann', 'bea'][n % 2]} ; :value {n} .\n" for n in range(number + 2))
    people = "".join(f":{it} :age {n} ; :home [ :town '{it}ton' ] .\n" for n, it in enumerate(["ann", "bea", "cem"]))
    beds = "".join(f"<x:ward{n % 2}> {{ :bed{n} :floor {n % 3} }}\n" for n in range(number, number + 8))
    Path(f"bank-{number}.ttl").write_text(third.PREFIXES + people + tests)
    Path(f"wards-{number}.trig").write_text(third.PREFIXES + beds)
    return [f"bank-{number}.ttl", f"wards-{number}.trig"]


def nightly(cluster: Any) -> None:
    """Nights of two sources, with corrections before and after an erasure, a tag and a draft."""

    def send(number: int, *options: str) -> None:
        bank, wards = night(number)
        cluster.run("ingest", "--replace", "--graph", "x:bank", bank, *options)
        cluster.run("ingest", "--replace", "--source", "wards", wards, *options)
        cluster.run("run", *options)

    cluster.init()
    cluster.run("admin", "archive", str(cluster.folder / "archive"))
    cluster.run("admin", "owns", "^<http://example.org/patient>", "<http://example.org/home>")
    cluster.run("dataset", "create", "ward", "--graphs", "x:ward0")
    send(0)
    cluster.update("age", "WITH <x:bank> DELETE { :bea :age 1 } INSERT { :bea :age 10 } WHERE {}")
    town = "WITH <x:bank> DELETE {{ ?h :town ?t }} INSERT {{ ?h :town 'moved' }} WHERE {{ :{} :home ?h . ?h :town ?t }}"
    cluster.update("town", town.format("bea"))
    send(1)
    cluster.run("tag", "cited")
    cluster.run("erase", "--yes", "<http://example.org/ann>")
    send(2)
    cluster.update("later-town", town.format("cem"))
    cluster.update("bed", "DELETE DATA { GRAPH <x:ward1> { :bed9 :floor 0 } }")
    send(3)
    send(4, "--draft", "open")
    cluster.run("backup", str(cluster.folder / "backup"))
    third.wait_until(lambda: not json.loads(cluster.get("/status")[1])["archive"]["lag_seconds"])
    cluster.run("admin", "archive", "--off")
    more = ["/versions/latest", "/versions/cited/triples", "/versions/latest/triples?draft=open"]
    latest = json.loads(cluster.get(more[0])[1])["version"]
    more += [f"/versions/{latest}/triples", f"/versions/{latest}/triples?form=canonical"]
    (cluster.folder / "answers.json").write_text(json.dumps({it: cluster.get(it) for it in more}, indent=0))
    for name in night(5):
        shutil.copy(name, cluster.folder)


def fold(cluster: Any, node: int) -> None:
    """Does what the manual says for a directory on which a node was killed."""
    cluster.start([node])
    third.wait_until(lambda: cluster.get("/healthz", node)[0] == 200)
    stop(cluster)


def stale(cluster: Any) -> None:
    """The closure and the `owl-el` of 0.3, which 0.4 has taken over. The update in the draft `lapsed` has read them."""
    cluster.run("init", "--nodes", "1", "--rules", "owl-el", "--rules", "consent.srl")
    cluster.ingest("chain.ttl")
    cluster.run("run")
    stop(cluster)
    third.BINARY = FOURTH_RELEASE
    cluster.start([0])
    deletion = "DELETE { ?sample :under ?c } WHERE { ?sample :under ?c . ?c a :Lapsed }"
    cluster.run("update", "--draft", "lapsed", third.PREFIXES + deletion)
    cluster.ingest("late.ttl", "--draft", "night")
    cluster.run("diff", "--draft", "night")


def cliques(cluster: Any) -> None:
    """Cliques of blank nodes, which 0.4 named after their representatives."""
    cluster.run("init", "--nodes", "1")
    cluster.ingest("people.ttl")
    cluster.run("run")
    path = "/versions/1/triples?form=canonical"
    (cluster.folder / "answers.json").write_text(json.dumps({path: cluster.get(path)}))


def overlong(cluster: Any) -> None:
    """A number that 0.4 has left out of a rule, and for which the rebuild fails. It is in a protected graph."""
    cluster.run("init", "--nodes", "1", "--rules", "rdfs", "--rules", "double.srl")
    cluster.run("dataset", "create", "genes", "--graphs", GENES)
    cluster.ingest("release-1.ttl", "--graph", GENES)
    cluster.ingest("doses.ttl", "--graph", "x:doses")
    cluster.run("run")
    cluster.run("admin", "protect", "x:doses")


def tidying(cluster: Any) -> None:
    """Drafts that empty graphs or set the rules. Live edits have come after `overtaken`."""
    cluster.run("init", "--nodes", "1")
    for graph in "abc":
        cluster.update(graph, f"INSERT DATA {{ GRAPH <x:{graph}> {{ :old :p 1 }} }}")
    cluster.run("update", "--draft", "drop", "DROP GRAPH <x:a>")
    cluster.run("update", "--draft", "clear", "CLEAR GRAPH <x:b>; INSERT DATA { <x:b> <x:is> <x:empty> }")
    cluster.run("update", "--draft", "overtaken", "DROP GRAPH <x:c>")
    cluster.ingest("doses.ttl", "--graph", "x:d", "--replace", "--draft", "stub")
    cluster.run("admin", "rules", "owl-horst", "consistency", "--draft", "rules")
    for number in range(8):
        cluster.update(f"edit-{number}", f"INSERT DATA {{ GRAPH <x:c> {{ :edit :p {number} }} }}")
    cluster.run("run", "--draft", "overtaken")
    for number in range(9):
        tubes = "".join(f":t{tube}-{number * 4 % 9} <x:holds> {90 - number}, 70 . " for tube in range(5))
        cluster.update(f"tubes-{number}", f"INSERT DATA {{ GRAPH :rack{9 - number} {{ {tubes} }} }}")
    notes = "INSERT { GRAPH ?g { ?s <x:note> [ <x:says> ?o ] } } WHERE { GRAPH ?g { ?s <x:holds> ?o } }"
    cluster.run("update", "--draft", "notes", notes)


def lose(cluster: Any, nodes: list[int], commands: list[str]) -> None:
    """Stops the cluster after the `commands`, and gives these `nodes` their disks from before."""
    stop(cluster)
    for node in nodes:
        cluster.copy(node, f"old-{node}")
    cluster.start(range(len(cluster.addresses)))
    for command in commands:
        cluster.run(*command.split())
    time.sleep(10)
    stop(cluster)
    for node in nodes:
        shutil.rmtree(cluster.data(node))
        (cluster.folder / f"old-{node}").rename(cluster.data(node))


def forked(cluster: Any) -> None:
    """Only node 2 has the last change of two drafts. The others have gone on without it, and published one of those."""
    cluster.run("init", "--nodes", "3")
    for name in ["mistake", "slip"]:
        cluster.update(name, f"INSERT DATA {{ :{name} :p 1 }}")
    cluster.run("withdraw", "--draft", "tidy", "slip")
    cluster.ingest("late.ttl", "--draft", "rules")
    lose(cluster, [0, 1], ["withdraw --draft tidy mistake", "admin rules rdfs --draft rules"])
    cluster.start([0, 1])
    third.wait_until(lambda: all("more of the voters" in cluster.get("/readyz", node)[1] for node in [0, 1]))
    time.sleep(5)
    cluster.run("admin", "recover", "--accept-data-loss")
    cluster.run("admin", "copies", "--batch", "2")
    cluster.run("draft", "publish", "tidy")


def behind(cluster: Any) -> None:
    """Only the `archive` has the publication of `night`. The rules of `stale` were to replace some that have gone."""
    cluster.run("init", "--nodes", "1", "--rules", "rdfs")
    cluster.run("admin", "archive", str(cluster.folder / "archive"))
    cluster.update("mistake", "INSERT DATA { :mistake :p 1 }")
    cluster.ingest("schema.ttl", "--draft", "stale")
    for rules in ["owl-rl", "owl-rl consistency --draft stale", "rdfs", "rdfs consistency --draft night"]:
        cluster.run("admin", "rules", *rules.split())
    cluster.ingest("late.ttl", "--draft", "night")
    cluster.run("withdraw", "--draft", "night", "mistake")
    lose(cluster, [0], ["draft publish night"])


def main() -> None:
    folder, only = (Path(sys.argv[4]).resolve(), sys.argv[5]) if sys.argv[4:] else (HERE, None)
    os.environ["TESSERA_VOLUME_RECORDS"] = "3"
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        for name, text in (third.FILES | FILES).items():
            Path(name).write_text(third.PREFIXES + text)
        for story, size, binary in [
            (curated, 3, FOURTH_RELEASE),
            (crashed, 3, FOURTH_RELEASE),
            (erased, 1, FOURTH_RELEASE),
            (corrected, 1, FOURTH_RELEASE),
            (nightly, 1, FOURTH_RELEASE),
            (cliques, 1, FOURTH_RELEASE),
            (overlong, 1, FOURTH_RELEASE),
            (tidying, 1, FOURTH_RELEASE),
            (forked, 3, FOURTH_RELEASE),
            (behind, 1, FOURTH_RELEASE),
            (stale, 1, THIRD_RELEASE),
        ]:
            if only != story.__name__ and (only or story in (erased, corrected, nightly)):
                continue
            third.BINARY = binary
            with third.Cluster(Path(scratch, story.__name__), size) as cluster:
                story(cluster)
                stop(cluster)
            with tarfile.open(folder / f"{story.__name__}.tar.gz", "w:gz") as archive:
                archive.add(cluster.folder, ".")


if __name__ == "__main__":
    main()
