#!/usr/bin/env python3
"""While one of three nodes is down, a leader whose clock is a day ahead for one run dates that and all later versions in the future.
With all nodes back and all clocks right, `at=NOW` answers 200 from an old version (P124).

Cause: checked_ms (node/src/clock.rs) uses the leader's own clock though the only other one is a day off. The test `one_wrong_clock_dates_no_version`
makes only the follower wrong on two nodes. The wrong clock is a preloaded clock_gettime, and needs cc. CONTROL=1 kills no node.
"""

import datetime
import subprocess
import time

from known_rig import CONTROL
from rig import TMP, Cluster, check, file

source = """#include <stdlib.h>\n#include <sys/syscall.h>\n#include <time.h>\n#include <unistd.h>\n#include <stdio.h>\n#include <errno.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now), error = errno; char flag[999];
    if (clock == CLOCK_REALTIME && sprintf(flag, "%s/ahead-%d", getenv("FLAGS"), getpid()) && !access(flag, F_OK)) now->tv_sec += 86400;
    errno = error; return result;
}"""
subprocess.run(["cc", "-shared", "-fPIC", file("clock.c", source), "-o", TMP / "clock.so"], check=True)
size = 3
cluster = Cluster(size, workers=1, env={"LD_PRELOAD": str(TMP / "clock.so"), "FLAGS": str(TMP)})
leader = next(
    n
    for n in range(size)
    for it in cluster.json("GET", "/status")["nodes"]
    if it["leader"] and it["address"] == cluster.address(n)
)


def release(number):
    cluster.put(f"r{number}?graph=x:g&replace=true", f'<x:release> <x:is> "{number}" .\n', leader)


release(1)
cluster.run(node=leader)
release(2)
away = (leader + 1) % size
if not CONTROL:
    cluster.kill(away)
flag = file(f"ahead-{cluster.processes[leader].pid}", "")
time.sleep(11)
cluster.run(node=leader)
flag.unlink()
if not CONTROL:
    cluster.start(away)
cluster.healthy()
release(3)
cluster.run(node=leader)
time.sleep(3)
now = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
read = cluster.select("SELECT ?n { <x:release> <x:is> ?n }", leader, at=now)
dates = [cluster.json("GET", f"/versions/{n}", node=leader)["published_at"] for n in (1, 2, 3)]
check(read == [{"n": "3"}], f"at={now} reads {read} after release 3; the dates are {dates}")
