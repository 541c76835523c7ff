#!/usr/bin/env python3
"""Plays, once each, the promises that a record under load cannot show: scenes.py OUT [SCENE...]. The judge reads OUT like any record."""

import os
import re
import shutil
import subprocess
import sys
import threading
import time
import traceback
import urllib.request
from pathlib import Path

if not os.environ.get("RECORD_ISOLATED"):
    Path(sys.argv[1]).mkdir(parents=True)
    inside = [
        "unshare",
        "--net",
        "--mount",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        "sh",
        "-c",
        '"$@"; exit $?',
        "-",
        sys.executable,
        "-B",
        *sys.argv,
    ]
    subprocess.run(
        inside, env={k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")} | {"RECORD_ISOLATED": "1"}
    )
    os.execv(sys.executable, [sys.executable, "-B", str(Path(__file__).with_name("judge.py")), sys.argv[1]])

from urllib.parse import quote

from world import TESSERA, World, sh

w = World(Path(sys.argv[1]).resolve(), 1, {}, spares=5)
os.environ["XDG_STATE_HOME"] = str(w.scratch / "state")
w.record.add("scenes")
NT, SCENES = {"Content-Type": "application/n-triples"}, {}


def scene(play):
    return SCENES.setdefault(play.__name__, play)


def expect(promise, what, met):
    w.record.add("awaited", promise=promise, what=what, met=bool(met))


def run(*words, **named):
    """One try."""
    settings = (
        {
            "TESSERA_URL": ",".join(f"http://{it.address}" for it in w.nodes),
            "TESSERA_TOKEN": w.token,
            "TESSERA_INSECURE": "true",
        }
        if words[0] != "node"
        else {}
    )
    done = subprocess.run(
        [TESSERA, *map(str, words)],
        env=os.environ | settings,
        capture_output=True,
        text=True,
        timeout=200,
        **({"input": ""} | named),
    )
    w.record.add(
        "command",
        t0=w.record.now(),
        words=list(map(str, words)),
        code=done.returncode,
        said=done.stdout[-400:] + done.stderr[-400:],
        tries=1,
    )
    return done


def do(*words, **named):
    assert (done := run(*words, **named)).returncode == 0, (words, done.stderr[-500:])
    return done.stdout


def file(name, text):
    (path := w.scratch / name).parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def wait(is_met, seconds=60):
    end = time.time() + seconds
    while not (met := is_met()) and time.time() < end:
        time.sleep(0.2)
    return met


def cluster(size, *options, zones="", **settings):
    w.settings = settings
    w.start_afresh(size, zones)
    do("init", "--nodes", size, *options), w.heal()


def rows(text):
    return sorted(it for it in text.splitlines() if it and it[0] != "#")


def export(*options):
    return rows(do("export", *options))


def values(name, count, value="1"):
    return "".join(f'<x:{name}{n}> <x:p> "{value}" .\n' for n in range(count))


def status():
    return w.json("GET", "/status")


def is_ready(node):
    return w.http("GET", "/readyz", node=node, timeout=2)["status"] == 200


def leader():
    return next(it for it in w.nodes if w.member(it)["leader"])


@scene
def without_a_cluster():
    whole = do("generate", "--triples", 20000, "--seed", 7)
    expect("P312", "the same seed gives the same bytes", whole == do("generate", "--triples", 20000, "--seed", 7))
    expect(
        "P312",
        "the parts are the graph",
        {row for n in range(3) for row in rows(do("generate", "--triples", 20000, "--seed", 7, "--part", f"{n}/3"))}
        == set(rows(whole)),
    )
    expect("P239", "a pipe ends in its mark", whole.rstrip().endswith("# end"))
    do("reason", file("g.nt", whole), "-o", w.scratch / "closure.nt")
    expect("P239", "a file has no mark", "# end" not in (w.scratch / "closure.nt").read_text())
    expect("P237", "a pipe without a mark is refused", run("reason", "-", input=values("s", 3)).returncode != 0)
    expect(
        "P246",
        "a failure leaves no file",
        run("reason", file("bad.nt", "<x:a> .\n"), "-o", w.scratch / "none.nt").returncode == 2
        and not (w.scratch / "none.nt").exists(),
    )
    clash = file(
        "clash.ttl",
        "@prefix owl: <http://www.w3.org/2002/07/owl#> . <x:A> owl:disjointWith <x:B> . <x:i> a <x:A>, <x:B> .",
    )
    codes = [
        run("reason", clash, "--rules", "owl-rl", "--rules", "consistency", *more).returncode
        for more in ([], ["--fail-on-contradiction"])
    ]
    expect("P188", "a contradiction stops nothing, unless asked", codes == [0, 1])
    shapes = file(
        "shapes.ttl",
        "@prefix sh: <http://www.w3.org/ns/shacl#> . <x:S> sh:targetNode <x:s0> ; sh:property [ sh:path <x:p> ; sh:minCount 1 ] .",
    )
    codes = [
        run("validate", file("data.nt", text), "--shapes", shapes).returncode
        for text in (values("s", 1), values("t", 1), "<x:a> .\n")
    ]
    expect("P126", "validate exits with 0, 1 and 2", codes == [0, 1, 2])
    for more in ([], ["--secret-file", w.secret]):
        expect(
            "P85" if not more else "P84",
            "a node is not open to the network unasked",
            run("node", "--data", w.scratch / "open", "--listen", "10.9.0.1:7400", *more).returncode == 2,
        )


@scene
def closures():
    graph = file("g.nt", do("generate", "--triples", 20000, "--seed", 8))
    for rules in ("owl-horst", "owl-rl"):
        cluster(3, "--rules", rules), do("ingest", graph), do("run")
        printed = [
            do(*words, "--rules", rules, "--fingerprint").split()[-1]
            for words in (["reason", graph], ["reference", graph])
        ]
        expect(
            "P12",
            f"reason, reference and a cluster agree under {rules}",
            printed[0] == printed[1] and printed[0] in do("verify"),
        )


@scene
def loading():
    cluster(3)
    do("ingest", plain := file("plain.nt", values("s", 5))), do("ingest", plain)
    expect("P102", "a repeated file is one batch", status()["batches"] == 1)
    release = ["ingest", "--replace", "--graph", "x:lab"]
    do(*release, file("lab/one.nt", values("a", 50)), file("lab/two.nt", values("b", 50))), do("run")
    before = export("--asserted")
    expect(
        "P101",
        "an empty or tiny release is refused",
        all(run(*release, file("small.nt", values("a", n))).returncode for n in (0, 2)),
    )
    expect(
        "P238",
        "a command that fails saves nothing",
        run(*release, "--exec", f"cat {w.scratch}/lab/one.nt; false").returncode != 0,
    )
    do(*release, "--release", "r", "--part", "0/2", file("c.nt", values("c", 50))), do("run")
    expect(
        "P209",
        "a part that waits is listed, and has no effect",
        w.json("GET", "/parts") and export("--asserted") == before,
    )
    do(*release, "--release", "r", "--part", "1/2", file("d.nt", values("d", 50))), do("run")
    expect("P208", "the last part saves the release", len(now := export("--asserted")) == 105 and now != before)
    file("lab/.hidden.nt", values("h", 5)), do(*release, w.scratch / "lab"), do("run")
    expect("P233", "a folder stands for its files that are not hidden", export("--asserted") == before)
    do(*release, *(file(f"many/{n}.nt", values(f"m{n}-", 1)) for n in range(1100))), do("run")
    expect("P211", "a release may have over 1,000 files", len(export("--asserted")) == 1105)
    do("admin", "expect", "x:lab", "--every", "2s", "--max-loss", "20%")
    expect(
        "P201",
        "a release that loses too much is refused",
        run(*release, file("half.nt", values("m", 500))).returncode != 0,
    )
    expect(
        "P202",
        "a source is overdue",
        wait(lambda: re.search(r"tessera_source_overdue\S* 1", w.http("GET", "/metrics")["text"]), 20),
    )
    [do("update", "INSERT DATA { _:b <x:q> 1 }") for _ in range(2)]
    expect("P219", "an update's blank nodes are new", sum("<x:q>" in it for it in export("--asserted")) == 2)


@scene
def corrections():
    cluster(3)

    def release(value):
        return (
            do("ingest", "--replace", "--graph", "x:lab", file("lab.nt", values("s", 1, value) + values("t", 5))),
            do("run"),
        )

    def conflicts():
        return [
            row
            for it in w.json("GET", "/corrections")["corrections"]
            for row in it["rows"]
            if row["state"] == "conflict"
        ]

    (
        release("1"),
        do(
            "update",
            'DELETE DATA { GRAPH <x:lab> { <x:s0> <x:p> "1" } } ; INSERT DATA { GRAPH <x:lab> { <x:s0> <x:p> "2" } }',
        ),
        release("3"),
    )
    expect(
        "P223",
        "a conflict is listed, with both values asserted",
        conflicts() and sum("<x:s0>" in it for it in export("--asserted")) == 2,
    )
    do("update", 'DELETE DATA { GRAPH <x:lab> { <x:s0> <x:p> "3" } }')
    expect("P224", "deleting the new value settles it", not conflicts())
    do("dataset", "create", "d", "--graphs", "x:lab"), do("run"), do("dataset", "drop", "d")
    expect(
        "P134",
        "a dropped dataset is gone, and its graphs stay",
        w.settle("GET", "/datasets/d/versions/latest")["status"] == 404 and len(export("--asserted")) == 6,
    )


@scene
def erasing():
    cluster(3)
    people = file("people.nt", values("person", 20))
    do("ingest", "--replace", "--graph", "x:lab", people), do("run")
    before = export("--asserted")
    expect(
        "P285",
        "nothing is erased without a yes",
        run("erase", "<x:person1>").returncode != 0 and export("--asserted") == before,
    )
    do("erase", "--yes", "--no-purge", "--from", file("names", "<x:person1>\n<x:person2>\n"))
    expect(
        "P286 P287",
        "--no-purge deletes as an ordinary version",
        len(export("--asserted")) == 18 and export("--asserted", "--version", 1) == before,
    )
    do("tag", "t"), do("admin", "purge", "--drop-tags")
    expect("P277", "--drop-tags drops the tags", w.json("GET", "/tags") in ([], {}))
    do("backup", w.scratch / "erased"), cluster(1), do("restore", w.scratch / "erased", "--last-seen", 10)
    do("ingest", "--replace", "--graph", "x:lab", file("next.nt", values("person", 21))), do("run")
    expect(
        "P290 P291",
        "the filter outlasts a restore, and takes nothing else",
        len(now := export("--asserted")) == 19 and not any("<x:person1>" in it for it in now),
    )
    do("admin", "block", "--undo", "<x:person1>")
    expect("P292", "a block can be lifted", run("update", 'INSERT DATA { <x:person1> <x:p> "2" }').returncode == 0)


@scene
def backups():
    cluster(3)
    do("ingest", first := file("first.nt", values("a", 3000))), do("run"), do("backup", place := w.scratch / "backups")
    wanted, note = export(), file("backups/note.txt", "the user's")
    do("backup", place, "--keep", 1)
    expect("P100", "--keep spares the user's files", note.exists())
    expect("P107", "others cannot read a backup", not place.stat().st_mode & 0o007)
    expect(
        "P154",
        "a place with backups is refused as an archive",
        run("admin", "archive", place, "--patience", 10).returncode != 0,
    )
    cluster(1), do("ingest", file("other.nt", values("o", 3)))
    expect("P100", "another cluster's place is refused", run("backup", place, "--keep", 1).returncode != 0)
    chunk = max(
        (it for it in shutil.copytree(place, w.scratch / "damaged").rglob("*") if it.is_file()),
        key=lambda it: it.read_bytes()[:4] == b"TSCH",
    )
    chunk.write_bytes(
        (stored := chunk.read_bytes())[: len(stored) // 2]
        + bytes([stored[len(stored) // 2] ^ 1])
        + stored[len(stored) // 2 + 1 :]
    )
    cluster(3)
    expect(
        "P80",
        "a damaged backup is not restored",
        run("restore", w.scratch / "damaged", "--last-seen", 1, "--patience", 10).returncode != 0,
    )
    expect(
        "P79", "an unfinished restore answers 503", w.http("GET", "/sparql?query=" + quote("ASK {}"))["status"] == 503
    )
    do("restore", place, "--last-seen", 1)
    expect("P79", "the same command finishes it", export() == wanted)
    do("ingest", first), do("run")
    expect("P294", "a repeated upload does no harm", export() == wanted and status()["batches"] == 1)
    [it.kill() for it in w.nodes]
    expect(
        "P300",
        "a salvage needs an archive's word",
        run("salvage", *(it.data for it in w.nodes), "--to", w.scratch / "salvaged").returncode != 0,
    )


@scene
def archive():
    (
        cluster(3),
        do("admin", "archive", w.archive.path / "a", "--wait"),
        do("ingest", file("a.nt", values("a", 3))),
        do("run"),
    )
    [it.kill() for it in w.nodes], [sh(f"cp -a {it.data} {it.data}.old") for it in w.nodes], w.start_all(), w.heal()
    sh(f"fsfreeze -f {w.archive.path}")
    try:
        write = w.http("PUT", "/batches/b", values("b", 3), NT, timeout=30)
        expect(
            "P298",
            "a silent archive costs writes a 503, and queries nothing",
            write["status"] == 503 and write["t1"] - write["t0"] < 20 and export(),
        )
        expect(
            "P298", "--no-wait ends the waiting", run("admin", "archive", "--no-wait", "--patience", 20).returncode == 0
        )
    finally:
        sh(f"fsfreeze -u {w.archive.path}")
    do("admin", "archive", "--wait"), do("ingest", file("c.nt", values("c", 3)))
    (
        [it.kill() for it in w.nodes],
        [sh(f"rm -r {it.data} && mv {it.data}.old {it.data}") for it in w.nodes],
        w.start_all(),
    )
    expect(
        "P153",
        "old disks are found out by the archive",
        wait(lambda: "has lost" in w.http("GET", "/status")["text"], 40),
    )
    expect(
        "P177",
        "the metrics say so",
        any(re.search(r"tessera_lost_history [1-9]", w.http("GET", "/metrics", node=it)["text"]) for it in w.nodes),
    )


@scene
def too_few_machines():
    (
        cluster(3),
        do("ingest", "--id", "a", file("a.nt", values("a", 3))),
        do("ingest", file("b.nt", values("b", 3))),
        do("run"),
    )
    expect(
        "P70",
        "a removal that would leave too few machines is refused",
        run("admin", "remove", w.nodes[2].address, "--patience", 5).returncode != 0
        and not w.member(w.nodes[2])["draining"],
    )
    w.nodes[2].kill()
    expect("P61", "with one of three down, queries go on", len(export("--asserted")) == 6)
    expect(
        "P94",
        "a withdrawal or new rules need three machines",
        all(run(*it, "--patience", 4).returncode == 1 for it in (["withdraw", "a"], ["admin", "rules", "rdfs"])),
    )
    [it.kill() for it in w.nodes], [it.start() for it in w.nodes[:2]], time.sleep(8)
    expect("P91", "a silent voter is waited for", "waiting for" in w.http("GET", "/readyz", node=w.nodes[0])["text"])
    expect(
        "P92",
        "the override needs the secret",
        run("admin", "recover", "--accept-data-loss", "--patience", 3).returncode != 0,
    )
    do("admin", "recover", "--accept-data-loss", "--secret-file", w.secret)
    expect("P92", "a majority with its latest disks loses nothing", status()["batches"] == 2)


@scene
def growing_and_shrinking():
    cluster(1), do("ingest", file("a.nt", values("a", 3000))), do("run")
    wanted, first = export(), w.nodes[0]
    first.terminate()
    w.nodes = w.all[:4]
    w.start_all()
    expect(
        "P109",
        "the copies grow with the machines",
        wait(lambda: (s := status()) and (s["batch_copies"], s["segment_copies"], len(s["nodes"])) == (3, 2, 4))
        and w.heal(),
    )
    first.kill(), shutil.rmtree(first.data), do("admin", "remove", first.address)
    w.nodes = w.nodes[1:]
    do("admin", "copies", "--batch", 2), do("admin", "remove", w.nodes[0].address), w.nodes[0].kill()
    w.nodes = w.nodes[1:]
    [it.kill() for it in w.nodes], w.start_all()
    expect("P70 P109", "it shrinks to two, and restarts", export() == wanted and status()["batch_copies"] == 2)


@scene
def reader_outlives_all_machines():
    (
        cluster(4),
        do("ingest", file("a.nt", "".join(f'<x:s{n}> <x:p> "{os.urandom(30).hex()}" .\n' for n in range(200000)))),
        do("run"),
    )
    old, stays, read, may_end = w.nodes[1:], w.nodes[0], [], threading.Event()

    def reader():
        with urllib.request.urlopen(
            urllib.request.Request(
                f"http://{stays.address}/versions/1/triples", headers={"Authorization": f"Bearer {w.token}"}
            )
        ) as answer:
            while block := answer.read(1 << 16):
                read.append(block.count(b"\n")), may_end.wait(0.5)

    (thread := threading.Thread(target=reader)).start()
    [it.start() for it in w.all[4:6]], wait(lambda: all(map(is_ready, w.all[4:6])))
    [(do("admin", "remove", it.address), it.kill()) for it in old]
    w.nodes = [stays, *w.all[4:6]]
    [do("update", f"INSERT DATA {{ <x:new> <x:p> {n} }}") for n in range(5)]
    was_reading = thread.is_alive()
    may_end.set(), thread.join()
    expect(
        "P34",
        "a slow export ends whole, though its version is old and the machines are others",
        was_reading and sum(read) == 200000,
    )


@scene
def short_absence():
    cluster(4, TESSERA_GONE_AFTER="10m"), do("ingest", file("a.nt", values("a", 30000))), do("run"), time.sleep(5)
    node = next(it for it in w.nodes if it is not leader())
    had = {it.name: it.stat().st_ino for it in (node.data / "files").iterdir()}
    node.kill(), time.sleep(12), node.start(), w.heal(), time.sleep(4)
    expect(
        "P257",
        "a node that was down keeps its files",
        had == {it.name: it.stat().st_ino for it in (node.data / "files").iterdir()},
    )


@scene
def two_zones():
    cluster(5, zones="aaabb"), do("ingest", file("a.nt", values("a", 300))), do("run")
    wanted, (*_, b1, b2) = export(), w.nodes
    b1.kill(), b2.kill(), time.sleep(4)
    expect(
        "P158",
        "without the smaller zone, queries go on and writes wait",
        export() == wanted and run("ingest", file("b.nt", values("b", 3)), "--patience", 4).returncode == 1,
    )
    expect(
        "P158",
        "no setting is acknowledged by one zone",
        all(run("admin", *it, "--patience", 4).returncode for it in (["revoke", "guest"], ["copies", "--segment", 2])),
    )
    b1.start(), b2.start(), w.heal()
    [(it.kill(), shutil.rmtree(it.data)) for it in w.nodes[:3]]
    w.nodes = [b1, b2]
    time.sleep(5), do("admin", "recover", "--accept-data-loss", "--secret-file", w.secret)
    expect("P158", "the smaller zone has all data", export("--version", 1) == wanted)


@scene
def run_every():
    cluster(4, TESSERA_RUN_EVERY="12s"), do("ingest", file("a.nt", values("a", 3)))
    expect("P252", "a run starts by itself", wait(lambda: status()["version"] == 1, 30))
    do("ingest", file("b.nt", values("b", 3)))
    for _ in range(4):
        time.sleep(5)
        (node := leader()).terminate(), node.start(), w.heal()
    expect("P252", "it starts although the lead changes", status()["version"] == 2)


@scene
def timeouts():
    cluster(3), do("ingest", file("a.nt", values("a", 3000))), do("run")
    answer = w.http(
        "GET",
        "/sparql?timeout=2&query="
        + quote(
            "SELECT (COUNT(*) AS ?n) { ?a ?p ?x . ?b ?p ?y . ?c ?p ?z FILTER(CONCAT(STR(?a), STR(?b)) < STR(?c)) }"
        ),
        timeout=30,
    )
    expect(
        "P88",
        "a query ends at its timeout",
        answer["t1"] - answer["t0"] < 10 and wait(lambda: not w.json("GET", "/queries")["queries"], 10),
    )


for name in sys.argv[2:] or SCENES:
    try:
        SCENES[name]()
    except Exception:
        w.record.add("crash", said=f"{name}: {traceback.format_exc()}")
os._exit(0)
