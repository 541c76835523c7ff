"""What the scripts about limits share."""

import signal
import subprocess
import threading
import time
from pathlib import Path

from rig import tessera


def anonymous_mib(pid):
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10
    except (OSError, IndexError):
        return 0


def family(pid):
    """A process and its children."""
    found = [pid]
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            found += map(int, (task / "children").read_text().split())
        except OSError:
            pass
    return found


class Peaks:
    """The most anonymous memory that each node has had, in MiB: (with its children, the node alone). A node is killed beyond `most`."""

    def __init__(self, cluster, most=3500):
        self.cluster, self.most, self.seen = cluster, most, {}
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self):
        members, turn = {}, 0
        while True:
            for node, process in list(self.cluster.processes.items()):
                if process.poll() is not None:
                    continue
                if turn % 5 == 0 or node not in members:
                    try:
                        members[node] = family(process.pid)
                    except OSError:
                        continue
                each = list(map(anonymous_mib, members[node]))
                self.seen[node] = max(self.seen.get(node, (0, 0)), (sum(each), each[0]))
                if sum(each) > self.most:
                    print(f"node {node} is killed at {each} MiB", flush=True)
                    self.cluster.signal(node, signal.SIGKILL)
            turn += 1
            time.sleep(0.04)

    def take(self):
        seen, self.seen = self.seen, {}
        return [seen[node] for node in sorted(seen)]


def urls(cluster):
    return ",".join(map(cluster.url, cluster.processes))


def everywhere(cluster, *args, timeout=300):
    """A command that is given all nodes. Returns its exit code, its seconds, and the end of what it said."""
    began = time.time()
    try:
        done = tessera(*args, timeout=timeout, env={"TESSERA_URL": urls(cluster)})
    except subprocess.TimeoutExpired as error:
        return None, timeout, (error.stderr or b"").decode()[-400:]
    return done.returncode, round(time.time() - began, 1), (done.stdout[-300:] + done.stderr[-500:]).strip()


def count(cluster, pattern="?s ?p ?o", **named):
    return int(cluster.select(f"SELECT (COUNT(*) AS ?n) {{ {pattern} }}", **named)[0]["n"])


def warnings(cluster, most=8):
    lines = [
        line
        for node in range(cluster.size)
        for line in cluster.log(node).splitlines()
        if "WARN" in line or "ERROR" in line or "panick" in line
    ]
    return "\n".join(line[:330] for line in lines[-most:])
