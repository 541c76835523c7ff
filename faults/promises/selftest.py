#!/usr/bin/env python3
"""Doctors a record in many ways. Each must give a new breach of the promise that it is aimed at: selftest.py OUT"""

import copy
import sys
from collections import Counter

from judge import Judge, load

events = load(sys.argv[1])


def breaches(events):
    return Counter(name for it in Judge(events).judge().broken for name in it[0].split())


before, missed = breaches(copy.deepcopy(events)), 0


def pick(op, holds=lambda it: True):
    some = [it for it in doctored if it["op"] == op and holds(it)]
    return some[len(some) * 3 // 4]


def read(form, holds=lambda it: True, **wanted):
    plain = {
        "status": 200,
        "form": form,
        "asked": "latest",
        "dataset": None,
        "draft": None,
        "since": None,
        "at": None,
        "query": None,
    } | wanted
    return pick(
        "read", lambda it: holds(it) and all(v(it.get(k)) if callable(v) else it.get(k) == v for k, v in plain.items())
    )


def rewrite(holder, change, key="content"):
    rows = next(it["rows"] for it in doctored if it["op"] == "content" and it["key"] == holder[key])
    doctored.append({"op": "content", "key": "doctored", "rows": change(rows)})
    holder[key] = "doctored"


def stock(name):
    return pick("stock", lambda it: it["name"] == name)


extra, some, is_set = (
    lambda rows: rows + ['- t0 val "9"'],
    lambda rows: [it for it in rows if " val " not in it or "person" in it],
    lambda it: it is not None,
)


def edit():
    return pick(
        "write",
        lambda it: it["status"] == 200 and not it["draft"] and "added" in it["body"] and it["batch"].startswith("data"),
    )


def unlist(name, batch):
    return stock(name).update(batches=[it for it in stock(name)["batches"] if it["batch"] != batch])


CASES = [
    ("P1", "an extra fact", lambda: rewrite(read("expanded"), extra)),
    (
        "P2",
        "a fact twice",
        lambda: rewrite(read("expanded"), lambda rows: rows + [it for it in rows if " t" in it][:1]),
    ),
    ("P3", "facts missing from the canonical form", lambda: rewrite(read("canonical"), some)),
    ("P4", "a wrong count", lambda: [it.update(triples=it["triples"] + 1) for it in stock("final")["versions"][1:4]]),
    ("P10", "asserted rows missing", lambda: rewrite(read("asserted"), some)),
    ("P15", "an acknowledged batch gone", lambda: unlist("final", edit()["batch"])),
    (
        "P18",
        "a batch that nobody sent",
        lambda: doctored.remove(pick("intent", lambda it, batch=edit()["batch"]: it["batch"] == batch)),  # noqa: B008
    ),
    ("P19", "a batch before an earlier one", lambda: edit().update(t0=0.001, t1=0.002)),
    ("P20", "a retry with another answer", lambda: pick("retry", lambda it: it["body"])["body"].update(sequence=0)),
    ("P22", "a refused batch with an effect", lambda: edit().update(status=400, said="blocked")),
    (
        "P24",
        "a late withdrawal",
        lambda: pick("withdraw", lambda it: it["status"] == 202 and not it["draft"])["body"].update(version=0),
    ),
    ("P27", "a stale answer", lambda: read("asserted").update(version=1)),
    ("P28", "a changed record", lambda: pick("version")["body"].update(triples=-1)),
    ("P29", "a wrong answer", lambda: rewrite(read("expanded", query=True), extra)),
    ("P30", "the latest version gone", lambda: read("expanded").update(status=410)),
    ("P35", "an idle change", lambda: rewrite(read("expanded", since=is_set), lambda rows: rows + ['D - t0 val "9"'])),
    ("P38", "a true fact denied", lambda: pick("proof", lambda it: it["status"] == 200).update(status=404, leaves=[])),
    (
        "P44",
        "wrong counts of an update",
        lambda: [
            it["body"].update(added=99) for it in doctored if it["op"] == "write" and "added" in (it["body"] or {})
        ][0],
    ),
    ("P48", "a run that lacks a batch", lambda: pick("run", lambda it: it["state"] == "published").update(version=1)),
    ("P54", "a failed run", lambda: pick("run").update(state="failed")),
    ("P58", "a 500", lambda: pick("http").update(status=500)),
    ("P59", "a panic", lambda: doctored.append({"op": "exit", "killed": False})),
    (
        "P73",
        "an erased word on a disk",
        lambda: pick("search", lambda it: it["place"] == "a ready node").update(found=["a file"]),
    ),
    ("P78", "a backup without a batch", lambda: unlist("backup", stock("backup")["batches"][-3]["batch"])),
    ("P93", "a write that was given up, and came late", lambda: edit().update(status=503, t0=0.001, t1=0.002)),
    (
        "P111",
        "a wrong preview",
        lambda: [
            rewrite(it, extra) for it in doctored[:] if it["op"] == "read" and it.get("draft") and it["status"] == 200
        ],
    ),
    (
        "P113",
        "a refused draft with an effect",
        lambda: pick("publish", lambda it: it["status"] == 200 and it["body"]["batches"]).update(
            status=409, said="has not seen"
        ),
    ),
    ("P122", "a tag that moves", lambda: [it.update(version=0) for it in doctored if it["op"] == "tag"]),
    ("P131", "a leak into a dataset", lambda: rewrite(read("expanded", dataset="d1"), extra)),
    ("P140", "a revoked token accepted", lambda: pick("intrusion").update(status=200)),
    ("P145", "a lost setting", lambda: pick("get", lambda it: it["value"] and not it.get("stock")).update(value=0)),
    ("P150", "a wrong restore from the archive", lambda: rewrite(stock("archive")["exports"], extra, "asserted")),
    (
        "P162",
        "a lost increment",
        lambda: rewrite(read("asserted"), lambda rows: [it for it in rows if " count " not in it] + ['N n count "0"']),
    ),
    (
        "P222",
        "a correction's wrong state",
        lambda: [
            row.update(state="agreed")
            for it in doctored
            if it["op"] == "corrections"
            for c in it["body"]
            for row in c["rows"]
        ],
    ),
    (
        "P288",
        "an erased person back",
        lambda: rewrite(
            [it for it in doctored if it["op"] == "read" and it["status"] == 200][-1],
            lambda rows: rows + [f'A {pick("erase", lambda it: it["purges"] and it["code"] == 0)["word"]} val "1"'],
        ),
    ),
    ("P70", "a removal that fails", lambda: pick("awaited", lambda it: it["promise"] == "P70").update(met=False)),
    ("P41", "a member that the status lacks", lambda: pick("members")["nodes"].pop()),
    ("P109", "copies that fall", lambda: pick("members").update(batch_copies=2)),
    (
        "P157",
        "all votes in one zone",
        lambda: [
            it.update(voter=it["zone"] == "a") for it in pick("members", lambda it: it["nodes"][0]["zone"])["nodes"]
        ],
    ),
    ("P17", "a chunk with two copies", lambda: [it.update(on=it["on"][:2]) for it in pick("survey")["files"].values()]),
    (
        "P25",
        "a batch with a further row",
        lambda: [it["rows"].append('K t0 val "9"') for it in doctored if it["op"] == "contents"],
    ),
    ("P125", "a named version that is gone", lambda: [it.update(status=410) for it in doctored if it["op"] == "named"]),
    (
        "P138",
        "a confined token that writes elsewhere",
        lambda: pick("asked", lambda it: it["promise"] == "P138" and it["status"] == 403).update(status=201),
    ),
    ("P49", "an idle run with a version", lambda: pick("idle-runs").update(versions=[1, 2, 3])),
]
for promise, what, doctor in CASES:
    doctored = copy.deepcopy(events)
    try:
        doctor()
    except IndexError:
        print(f"NOTHING TO DOCTOR {promise}: {what}")
        continue
    is_caught = (breaches(doctored) - before)[promise] > 0
    missed += not is_caught
    print("caught" if is_caught else "MISSED", f"{promise}: {what}", flush=True)
sys.exit(bool(missed))
