"""A node that wants tokens, with the dataset `study` of the graph `x:study`."""

from rig import Cluster, file, scene, tessera

SECRET = file("secret", "a secret that is long enough")


def token(*rights: str) -> str:
    return str(tessera("token", "--secret-file", SECRET, "--role", *rights).stdout.strip())


def with_a_study(port: int = 7400) -> Cluster:
    cluster = Cluster(1, flags=["--secret-file", SECRET], token=token("admin"), port=port, workers=1)
    scene(cluster.command("dataset", "create", "study", "--graphs", "x:study").returncode == 0, "no dataset")
    return cluster


GUEST = token("write", "--dataset", "study", "--name", "guest")
AS_GUEST = {"Authorization": f"Bearer {GUEST}", "Content-Type": "text/turtle"}
