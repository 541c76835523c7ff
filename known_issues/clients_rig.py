"""What the reproductions about the command and the Python package share."""

from rig import file, scene


def release(cluster, name, text, *options, graph=None):
    """Replaces the graph <x:NAME> by a file beside the catalog."""
    return cluster.command("ingest", file(f"{name}.ttl", text), "--graph", graph or f"x:{name}", "--replace", *options)


def needed(done):
    scene(done.returncode == 0, done.stderr[-400:])
    return done


def holds(cluster, pattern):
    return cluster.select(f"ASK {{ {pattern} }}")
