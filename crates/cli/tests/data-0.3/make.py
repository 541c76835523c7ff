"""Makes the archives in this folder with the binary of release 0.3: `python3 make.py BINARY [FIRST_PORT]`.

Each archive has data directories or backups, and `answers.json`: what that release answered before its nodes were killed.
`../backup/third_release.rs` opens them. They stand for what users have stored, so never make them again with a later build.
"""

import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path

BINARY = os.path.abspath(sys.argv[1])
FIRST_PORT = int(sys.argv[2]) if len(sys.argv) > 2 else 7500
HERE = Path(__file__).resolve().parent
PREFIXES = """PREFIX : <http://example.org/>
PREFIX owl: <http://www.w3.org/2002/07/owl#>
PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
"""
FILES = {
    "bank.srl": """RULE :consent { ?sample a :Usable }
        WHERE { ?sample a :Sample ; :donor ?donor NOT { ?donor :withdrewConsent ?date } }
        RULE :count { ?donor :usableSamples ?n }
        WHERE { GROUP BY ?donor { ?sample a :Usable ; :donor ?donor } [ ?n := COUNT(*) ] }""",
    "schema.ttl": """:Blood rdfs:subClassOf :Sample . :donor rdfs:range :Donor ; owl:inverseOf :gave .
        :partOf a owl:TransitiveProperty . :email a owl:InverseFunctionalProperty .""",
    "donors.ttl": """:ada :email "ada@example.org" ; rdfs:label "Ada"@en ; :lives [ :in :Leeds ] .
        :lovelace :email "ada@example.org" . :bo owl:sameAs :robert , :bob ; :born "1970-01-02"^^xsd:date .
        :secret rdfs:label "to be erased" ; :lives [ :in :York ] . :cy rdfs:label "Çy \\"the\\"\\nthird" .""",
    "samples.trig": """:lab { :s1 a :Blood ; :donor :ada ; :volume 2.5 . :s2 a :Blood ; :donor :bo ; :volume 4 }
        :store { :s3 a :Sample ; :donor :lovelace ; :in _:box . _:box :partOf :shelf . :shelf :partOf :room }""",
    "release-1.ttl": ":g1 a :Gene ; :near [ a :Site ; :at 1e3 ] . :g2 a :Gene .",
    "release-2.ttl": ":g1 a :Gene ; :near [ a :Site ; :at 1e3 ] . :g3 a :Gene ; owl:sameAs :g1 .",
    "release-3.ttl": ":g1 a :Gene ; :near [ a :Site ; :at 2e3 ] . :g4 a :Gene .",
    "mistake.ttl": ":ada owl:sameAs :bo .",
    "many.ttl": "".join(f":t{n} a :Blood ; :donor :d{n % 7} ; :volume {n} .\n" for n in range(300)),
    "late.ttl": ":s9 a :Blood ; :donor :cy .",
}


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.1)


class Cluster:
    """Nodes on this machine, with their data directories in `folder`."""

    def __init__(self, folder: Path, size: int) -> None:
        self.folder = folder
        self.addresses = [f"127.0.0.1:{FIRST_PORT + 10 * node}" for node in range(size)]
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        folder.mkdir()

    def __enter__(self) -> "Cluster":
        self.start(range(len(self.addresses)))
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(list(self.running))

    def start(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            place = ["--data", str(self.data(node)), "--listen", self.addresses[node], "--machine", f"machine-{node}"]
            rest = ["--seeds", ",".join(self.addresses[:3]), "--workers", "1", "--memory", "1GiB", "--log", "error"]
            self.running[node] = subprocess.Popen([BINARY, "node", *place, *rest])

    def kill(self, nodes: Iterable[int]) -> None:
        killed = [self.running.pop(node) for node in nodes]
        for process in killed:
            process.kill()
        for process in killed:
            process.wait()

    def data(self, node: int) -> Path:
        return self.folder / f"node-{node}"

    def copy(self, node: int, name: str) -> None:
        shutil.copytree(self.data(node), self.folder / name)

    def get(self, path: str, node: int = 0) -> tuple[int, str]:
        try:
            with urllib.request.urlopen(f"http://{self.addresses[node]}{path}") as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError:
            return 503, ""

    def wait_ready(self) -> None:
        wait_until(lambda: all(self.get("/readyz", node)[0] == 200 for node in self.running))

    def run(self, *arguments: str) -> None:
        environment = {**os.environ, "TESSERA_URL": self.addresses[0]}
        subprocess.run([BINARY, *arguments], check=True, env=environment, stdout=subprocess.DEVNULL)

    def ingest(self, file: str, *options: str) -> None:
        self.run("ingest", file, "--id", file.split(".")[0], *options)

    def update(self, batch: str, text: str) -> None:
        self.run("update", "--id", batch, PREFIXES + text)

    def init(self) -> None:
        self.run("init", "--nodes", str(len(self.addresses)), "--rules", "owl-horst")
        self.run("admin", "keep-changes", "200years")

    def note_answers(self) -> None:
        """Notes every batch, record, kept version and change."""
        # The leader works out the changes of the last version after it is published.
        time.sleep(5)
        latest = json.loads(self.get("/versions/latest")[1])["version"]
        batches = [batch["batch"] for batch in json.loads(self.get("/admin/backup")[1])["batches"]]
        paths = ["/batches", "/graphs", "/prefixes", "/admin/backup", "/versions/latest"]
        paths += [f"/batches/{batch}{part}" for batch in batches for part in ["", "/withdrawal", "/content"]]
        paths += [f"/runs/{run}" for run in range(1, latest + 3)]
        for version in range(latest + 1):
            paths += [f"/versions/{version}{part}" for part in ["", "/triples", "/triples?form=canonical"]]
            for since in {1, version - 1, version - 3} & set(range(version)):
                paths += [f"/versions/{version}/changes?since={since}{form}" for form in ["", "&form=canonical"]]
        answers = {path: self.get(path) for path in paths}
        assert all(status in (200, 404, 410) for status, _ in answers.values()), answers
        (self.folder / "answers.json").write_text(json.dumps(answers, indent=0, sort_keys=True))


def purged(cluster: Cluster) -> None:
    """Six members, of which one does not vote. Leaves a `backup`, node 1 as it was `before-the-purge`, and a `removed` node."""
    cluster.init()
    cluster.run("admin", "remove", cluster.addresses[6])
    cluster.kill([6])
    cluster.data(6).rename(cluster.folder / "removed")
    for file in ["schema.ttl", "donors.ttl", "samples.trig"]:
        cluster.ingest(file)
    cluster.ingest("release-1.ttl", "--graph", "http://example.org/genes", "--replace")
    cluster.run("run")
    cluster.ingest("release-2.ttl", "--graph", "http://example.org/genes", "--replace")
    cluster.update("moved", "DELETE { :ada :lives ?place } INSERT { :ada :left ?place } WHERE { :ada :lives ?place }")
    cluster.kill([1])
    cluster.copy(1, "before-the-purge")
    cluster.start([1])
    cluster.wait_ready()
    cluster.run("erase", "--yes", "<http://example.org/secret>")
    cluster.run("admin", "keep-versions", "4")
    cluster.run("admin", "rules", "owl-horst", "bank.srl")
    cluster.run("run")
    cluster.ingest("mistake.ttl")
    cluster.ingest("many.ttl", "--graph", "http://example.org/many")
    cluster.run("run")
    cluster.run("withdraw", "mistake")
    cluster.run("run")
    cluster.update("consent", 'INSERT DATA { :bob :withdrewConsent "2026-01-02"^^xsd:date }')
    cluster.ingest("release-3.ttl", "--graph", "http://example.org/genes", "--replace")
    cluster.update("apart", "DELETE DATA { :bo owl:sameAs :robert . :t1 a :Blood }")
    cluster.update("used", "DELETE { ?s :volume ?v } INSERT { ?s :used true } WHERE { ?s :volume ?v FILTER(?v > 290) }")
    cluster.ingest("late.ttl")
    cluster.run("withdraw", "consent")
    cluster.run("backup", str(cluster.folder / "backup"))
    cluster.note_answers()
    cluster.kill(list(cluster.running))


def restored(cluster: Cluster) -> None:
    """One node, whose log ends in the restore of that backup."""
    cluster.init()
    cluster.run("restore", str(cluster.folder / "../purged/backup"), "--last-seen", "20")
    cluster.note_answers()


def forked(cluster: Cluster) -> None:
    """Two disks of three go back in time. Leaves each node as it was during the `alarm`, and once the `salvage` was restored."""
    cluster.init()
    for file in ["schema.ttl", "donors.ttl", "release-1.ttl"]:
        cluster.ingest(file)
    cluster.run("admin", "purge")
    cluster.kill([0, 1, 2])
    for node in [0, 1]:
        cluster.copy(node, f"old-{node}")
    cluster.start([0, 1, 2])
    cluster.ingest("samples.trig")
    cluster.run("admin", "rules", "owl-horst", "bank.srl")
    cluster.update("theirs", "DELETE DATA { :g2 a :Gene }")
    cluster.kill([0, 1, 2])
    for node in [0, 1]:
        shutil.rmtree(cluster.data(node))
        (cluster.folder / f"old-{node}").rename(cluster.data(node))
    cluster.start([0, 1])
    wait_until(lambda: all("more of the voters" in cluster.get("/readyz", node)[1] for node in [0, 1]))
    cluster.run("admin", "recover", "--accept-data-loss")
    cluster.run("admin", "copies", "--batch", "2")
    cluster.update("ours", "INSERT DATA { :s8 a :Blood ; :donor :bob }")
    cluster.start([2])
    wait_until(lambda: all("tessera_lost_history 0" not in cluster.get("/metrics", node)[1] for node in [0, 1]))
    cluster.kill([0, 1, 2])
    for node in range(3):
        cluster.copy(node, f"alarm-{node}")
    cluster.run("salvage", "--to", str(cluster.folder / "salvage"), *(str(cluster.data(node)) for node in range(3)))
    cluster.start([0, 1, 2])
    cluster.run("restore", str(cluster.folder / "salvage"), "--last-seen", "5")
    cluster.update("after", "INSERT DATA { :s7 a :Blood ; :donor :ada }")
    cluster.note_answers()


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        for name, text in FILES.items():
            Path(name).write_text(PREFIXES + text)
        for story, size in [(purged, 7), (restored, 1), (forked, 3)]:
            folder = Path(scratch, story.__name__)
            with Cluster(folder, size) as cluster:
                story(cluster)
            with tarfile.open(HERE / f"{story.__name__}.tar.gz", "w:gz") as archive:
                archive.add(folder, ".")


if __name__ == "__main__":
    main()
