"""What the reproductions about erasing share: a small hospital, in Turtle with the prefix `:` for `http://h.example/`."""

import itertools
import os

from rig import Cluster, file, scene, tessera

CONTROL = bool(os.environ.get("CONTROL"))
H = "http://h.example/"
PREFIXES = f"@prefix : <{H}> . @prefix owl: <http://www.w3.org/2002/07/owl#> . @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .\n"
_numbers = itertools.count()


def iri(name):
    return f"<{H}{name}>"


def ok(cluster, *args, **named):
    """Runs a command that the scene needs."""
    done = cluster.command(*args, **named)
    scene(done.returncode == 0, f"{' '.join(map(str, args))[:80]}: {done.stderr[-600:]}")
    return done


def turtle(text, ending="ttl"):
    return file(f"file-{next(_numbers)}.{ending}", PREFIXES + text)


def release(cluster, graph, text, *options):
    """Sends a source's whole dump, and publishes it."""
    done = ok(cluster, "ingest", "--replace", "--graph", H + graph, turtle(text), *options)
    if "--draft" not in options:
        ok(cluster, "run")
    return done


def update(cluster, text, *options):
    return ok(cluster, "update", f"PREFIX : <{H}> " + text, *options)


def owns(cluster, *paths):
    ok(cluster, "admin", "owns", "--prefix", f"={H}", *paths)


def erase(cluster, name, *options):
    return cluster.command(
        "erase", iri(name), "--yes", *(() if "--no-purge" in options else ("--grace", "0s")), *options
    )


def asserted(cluster, *options):
    """The asserted quads, with short names."""
    lines = ok(cluster, "export", "--asserted", *options).stdout.splitlines()
    return sorted(line.replace("<" + H, "<") for line in lines if not line.startswith("#"))


def having(lines, text):
    return [line for line in lines if text in line]


def secured(nodes=1, **named):
    """A cluster with a secret, and a function that makes its tokens."""
    secret = file("secret", "0123456789abcdef" * 2)

    def token(name, role, *options):
        return tessera("token", "--secret-file", secret, "--name", name, "--role", role, *options).stdout.strip()

    return Cluster(
        nodes, flags=["--secret-file", secret, *named.pop("flags", ())], token=token("operator", "admin"), **named
    ), token


def patch(cluster, source, *rows):
    """Sends a source's own patch, and publishes it. In its rows `:name` is an IRI, and `=` is `owl:sameAs`."""

    def spelt(word):
        return (
            iri(word[1:]) if word.startswith(":") else "<http://www.w3.org/2002/07/owl#sameAs>" if word == "=" else word
        )

    text = "".join(" ".join(map(spelt, row.split())) + " .\n" for row in rows)
    done = ok(cluster, "ingest", "--source", H + source, file(f"patch-{next(_numbers)}.rdfp", text))
    ok(cluster, "run")
    return done
