"""Runs one command on a given number of cores, within limits of time and memory. Needs Linux."""
import os
import select
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple


class Limits(NamedTuple):
    cores: int
    seconds: float
    memory_bytes: int


class Measured(NamedTuple):
    seconds: float
    cpu_seconds: float
    peak_bytes: int
    output: str


class Failed(Exception):
    pass


def idlest_cores(count):
    def idle_ticks():
        rows = map(str.split, Path("/proc/stat").read_text().splitlines()[1:])
        return {int(row[0][3:]): int(row[4]) for row in rows if row[0].startswith("cpu")}

    before = idle_ticks()
    time.sleep(0.1)
    after = idle_ticks()
    return sorted(os.sched_getaffinity(0), key=lambda core: before[core] - after[core])[:count]


def wait_within(limits, process, started):
    """Returns when the process ends, or kills it and says why. Address space is no measure: allocators reserve plenty."""
    with open(os.pidfd_open(process.pid)) as ended:
        while not select.select([ended], [], [], 0.05)[0]:
            resident = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
            if resident > limits.memory_bytes:
                process.kill()
                return f"over {limits.memory_bytes / 2**30:g} GiB after {time.monotonic() - started:.0f} s"
            if time.monotonic() - started > limits.seconds:
                process.kill()
                return f"over {limits.seconds:g} s"
    return None


def measure(command, limits, directory=None):
    cores = idlest_cores(limits.cores)
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        started = time.monotonic()
        process = subprocess.Popen(
            list(map(str, command)), cwd=directory, stdout=log, stderr=log, preexec_fn=lambda: os.sched_setaffinity(0, cores)
        )
        killed_for = wait_within(limits, process, started)
        _, process.returncode, usage = os.wait4(process.pid, 0)
        seconds = time.monotonic() - started
        log.seek(0)
        output = log.read()
    if killed_for or process.returncode:
        raise Failed(killed_for or f"failed: {output[-300:].strip()!r}")
    return Measured(seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss * 1024, output)
