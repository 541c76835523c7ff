#!/usr/bin/env python3
"""P105, P262: a busy node is not taken for a failed one, and queries go on during a night. In a large cluster, ordinary work on the leader's machine deposes it.

200 nodes each have so much CPU that leading takes 60% of it, and each gets `ASK {}` once a second. Then the leader's machine sends it two files, as each
machine does with its part of a night, and it gets eight look-ups. It loses the lead, and queries wait for seconds or get 503. Among 200 machines of one
core that happened 3 s after a night began, and again beside four counts.

Cause: Raft has threads of its own (peer/lanes.rs), but they have no more right to the core than `tessera ingest`, uploads, look-ups and the urgent
threads, and a process cannot raise its priority. The first query of each node also makes it shake hands with the voters, who are then late, so that
all turn to the leader (consensus/majority.rs). Under a quota each ready thread holds Raft's up for a whole slice, several times in one heartbeat.

It shows in about half of the runs, so repeat a pass.
With CONTROL=1 the same work goes to a voter that does not lead. It also passes with OUTSIDE=1, which gives the sender CPU of its own.
"""

import collections
import os
import random
import subprocess
import threading
import time

from leader_rig import Large, elections, timed_query
from rig import TESSERA, TMP, check, scene
from scale_rig import CONTROL, each

data = TMP / "data.nt"


def fill(c):
    with open(data, "w") as out:
        out.writelines(f'<x:s{n // 20}> <x:p{n % 37}> "o{n * 7919 % 300_000}" .\n' for n in range(1_000_000))
    scene(c.command("ingest", data).returncode == 0, "the data was not saved")
    c.run()


def send(graph):
    within = (
        ""
        if os.environ.get("OUTSIDE")
        else f"echo $$ > {c.group('cpu', busy)}/cgroup.procs; taskset -p -c {c.cores_of(busy)[0]} $$; "
    )
    subprocess.run(
        ["sh", "-c", f"{within}exec timeout 12 {TESSERA} ingest --graph urn:{graph} {data}"],
        capture_output=True,
        env={**os.environ, "TESSERA_URL": c.url(busy), "TESSERA_TOKEN": c.token},
    )


def ask(planned):
    time.sleep(max(0, began + planned[0] - time.time()))
    return timed_query(c, "ASK {}", planned[1])


c = Large(fill)
busy = next(it for it in c.voters if (it != c.leader) == CONTROL)


def look_up():
    return timed_query(c, f"SELECT * {{ <x:s{random.randrange(3_000)}> ?p ?o }} LIMIT 50", busy, timeout=8)


before, began, work = (
    elections(c),
    time.time(),
    [threading.Timer(2, it) for it in [lambda: send("a"), lambda: send("b")] + [look_up] * 8],
)
[it.start() for it in work]
answers = each(ask, sorted((n + random.random(), node) for node in range(c.size) for n in range(14)), 600)
[it.join() for it in work]
changes = elections(c) - before
print(
    f"with {c.share:.0%} of a core for each node: {changes} elections; queries {dict(collections.Counter(it[0] for it in answers))}, the slowest {max(it[1] for it in answers):.1f} s"
)
# A leader that hands the lead over to spare itself is no fault, if nobody notices.
check(
    not changes or all(code == 200 and seconds < 2 for code, seconds, _ in answers),
    f"with no fault, two uploads and eight look-ups cost {changes} elections",
)
