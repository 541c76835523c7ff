"""What the scripts about a busy leader share."""

import os
import re
import subprocess
import time
from pathlib import Path

from rig import scene, wait
from scale_rig import Many, setting


def leader_of(c):
    address = next(it["address"] for it in c.json("GET", "/status")["nodes"] if it["leader"])
    return next(node for node in range(c.size) if c.address(node) == address)


def elections(c):
    """How often a node has begun to lead."""
    return sum(len(re.findall(r"leader: leading\b", c.log(node))) for node in range(c.size))


def threads(pid):
    """The name and the CPU seconds of each, by its id."""
    found = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            found[task.name] = (
                (task / "comm").read_text().strip(),
                int((task / "schedstat").read_text().split()[0]) / 1e9,
            )
        except OSError:
            pass
    return found


def cores_used(pid, seconds, name=""):
    """By the threads whose names begin so."""
    before = threads(pid)
    time.sleep(seconds)
    return (
        sum(used - before.get(id, (0, 0))[1] for id, (called, used) in threads(pid).items() if called.startswith(name))
        / seconds
    )


def timed_query(c, text, node, **parameters):
    """Its status, its seconds, and its body."""
    began = time.time()
    code, _, body = c.query(text, node, **parameters)
    return code, time.time() - began, body.decode(errors="replace")


class Small(Many):
    """Each node runs on one core, and so has the threads of a machine with one. With SECRET=0 it has no secret, and so no TLS."""

    def start(self, node, env=None, seeds=None):
        cores, flags = sorted(os.sched_getaffinity(0)), self.flags
        os.sched_setaffinity(0, [cores[node % len(cores)]])
        self.flags = flags if setting("SECRET", 1) else flags[2:]
        super().start(node, env, seeds)
        self.flags = flags
        os.sched_setaffinity(0, cores)


def limit_threads(c, node, cores, all_but="consensus"):
    """Limits the CPU of a node's own threads, and of those that they start. Its heartbeats stay on time, and so does its reasoning process."""
    group = c.group("cpu", node)
    if not group.exists():
        group.mkdir(parents=True)
        c.groups.append(group)
        for id, (name, _) in threads(c.processes[node].pid).items():
            if not name.startswith((all_but, "stalls", "raft")):
                subprocess.run(f"echo {id} > {group}/tasks", shell=True, capture_output=True)
    c.limit_cpu(node, None)
    # A quota is a millisecond or more.
    c.limit_cpu(node, cores, max(20_000, int(1_010 / cores)))


class Large(Small):
    """200 idle nodes. Each has so much CPU that leading takes 60% of it, as on a machine of one small core. `fill` may add data while there are five."""

    def __init__(self, fill=lambda c: None):
        self.cores = cores = sorted(os.sched_getaffinity(0))
        scene(len(cores) >= 6, "it needs six cores")
        super().__init__(5, limits=["cpu"], rules=["none"], memory="2GiB")
        fill(self)
        self.size = setting("NODES", 200)
        for node in range(5, self.size):
            self.start(node)
            time.sleep(0.02)
        self.healthy()
        time.sleep(5)
        voting = [it["address"] for it in self.json("GET", "/status")["nodes"] if it["voter"]]
        self.voters, self.leader = [node for node in range(self.size) if self.address(node) in voting], leader_of(self)
        for node in range(self.size):
            for id in threads(self.processes[node].pid):
                try:
                    os.sched_setaffinity(int(id), self.cores_of(node))
                except OSError:
                    pass
        os.sched_setaffinity(0, cores[3:])
        time.sleep(2)
        # A strained leader does less, so this needs cores that others leave alone.
        self.share = max(cores_used(self.processes[self.leader].pid, 2) for _ in range(3)) / setting("LEADING", 0.6)
        for node in reversed(range(self.size)):
            self.limit_cpu(node, self.share, max(10_000, int(1_010 / self.share)))
        scene(wait(self.is_steady, 25), "the idle cluster has no steady leader")
        self.leader = leader_of(self)

    def is_steady(self):
        before = elections(self)
        time.sleep(8)
        return elections(self) == before

    def cores_of(self, node):
        """The voters must not wait for the others' cores."""
        return [self.cores[self.voters.index(node) % 3]] if node in self.voters else self.cores[3:]
