"""What several reproductions share."""

import http.client
import os

from rig import Cluster, file, scene, tessera, wait

CONTROL = bool(os.environ.get("CONTROL"))


def ok(cluster, *args, **named):
    """Runs a command that the scene needs."""
    done = cluster.command(*args, **named)
    scene(done.returncode == 0, f"{' '.join(map(str, args))[:80]}: {done.stderr[-400:]}")
    return done


def lose_chunks(cluster: Cluster) -> None:
    """Takes all chunks from a cluster of one node, and waits until it has noticed."""
    cluster.kill(0)
    for path in cluster.disk(0).glob("files/**/*"):
        if path.is_file() and path.read_bytes().startswith(b"TSCH"):
            path.unlink()
    cluster.start(0)
    scene(wait(lambda: "lost_batches" in cluster.json("GET", "/status"), 120), "no batch is lost")


def secured(nodes=1, **named):
    """A cluster with a secret, and a function that makes its tokens."""
    secret = file("secret", "0123456789abcdef" * 2)

    def token(name, role, *options):
        return tessera("token", "--secret-file", secret, "--name", name, "--role", role, *options).stdout.strip()

    flags = ["--secret-file", secret, *named.pop("flags", ())]
    return Cluster(nodes, flags=flags, token=token("operator", "admin"), **named), token


def bearer(token, **more):
    return {"Authorization": f"Bearer {token}", **more}


PREFIXES = """@prefix : <http://example.org/> . @prefix owl: <http://www.w3.org/2002/07/owl#> .
@prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> . @prefix rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> .
"""


def begin(cluster, method, path, headers, node=0):
    """Sends the head of a request, and gives the connection."""
    connection = http.client.HTTPConnection(cluster.address(node), timeout=60)
    connection.putrequest(method, path)
    for name, value in headers.items():
        connection.putheader(name, value)
    connection.endheaders()
    return connection
