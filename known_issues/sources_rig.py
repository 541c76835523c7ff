"""What the reproductions about sources share."""

import json
import os

from rig import check, scene

CONTROL = bool(os.environ.get("CONTROL"))


def ok(cluster, *args, **named):
    """Runs a command that the scene needs, and gives its output."""
    done = cluster.command(*args, **named)
    scene(done.returncode == 0, f"{' '.join(map(str, args))[:200]}: {done.stderr[-400:]}")
    return done.stdout


def asserted(cluster, *options):
    """The asserted quads of the latest version, as lines of N-Quads."""
    return {line for line in ok(cluster, "export", "--asserted", *options).splitlines() if not line.startswith("#")}


def address(graph=""):
    """A structure of blank nodes that a curator corrects, as N-Triples or N-Quads."""
    graph = graph and f" <{graph}>"
    return f'<x:ann> <x:address> _:a{graph} .\n_:a <x:town> "Ulm"{graph} .\n_:a <x:zip> "wrong"{graph} .\n'


def correct_address(cluster, graph):
    ok(
        cluster,
        "update",
        "--id",
        "fix",
        f'WITH <{graph}> DELETE {{ ?a <x:zip> "wrong" }} INSERT {{ ?a <x:zip> "right" }} WHERE {{ <x:ann> <x:address> ?a }}',
    )
    scene(zips(cluster) == ["right"], "the correction did not apply")


def zips(cluster):
    return sorted(it["zip"] for it in cluster.select("SELECT ?zip { <x:ann> <x:address>/<x:zip> ?zip }"))


def check_address(cluster):
    states = [json.loads(line)["state"] for line in ok(cluster, "corrections", "--json").splitlines()]
    check(
        zips(cluster) == ["right"],
        f"the structure has not changed, but the corrected address has the zip {zips(cluster)} again. The correction is listed as {states}",
    )
    print("ok")
