"""Real node processes, each with a small disk, a clock and a network namespace of its own.

A node that dies unbidden is started again a second later, as its service manager would, and unless it was killed the
history notes it.
"""

import errno
import glob
import os
import shutil
import signal
import subprocess
import threading
import time
from collections import defaultdict
from contextlib import contextmanager, suppress
from pathlib import Path

from .network import PORT, Network, host, shell

SETTINGS = {
    "TESSERA_INSECURE": "true",  # tokens over plain HTTP, in a network of its own
    "TESSERA_GONE_AFTER": "8s",
    "TESSERA_SCRUB_EVERY": "3s",
    "TESSERA_COLLECT_AFTER": "3s",
}


def _runs(pid, command):
    with suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/cmdline").read_bytes() == b"tessera\0%s\0" % command
    return False


def _stats(pattern):
    """Of processes or threads: the folder, the state and the process group."""
    for folder in glob.glob(pattern):
        with suppress(FileNotFoundError, ProcessLookupError):
            state, _, group, *_ = Path(folder, "stat").read_text().rsplit(")", 1)[1].split()
            yield folder, state, int(group)


def make_token(binary, secret, role="admin", expires_in="3650d"):
    command = [binary, "token", "--secret-file", secret, "--role", role, "--expires-in", expires_in]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


class Node:
    def __init__(self, cluster, number):
        self.cluster, self.number = cluster, number
        self.address = f"{host(number)}:{PORT}"
        self.disk = cluster.scratch / f"disk-{number}"
        self.data = self.disk / "data"
        self.log = cluster.history.folder / f"node-{number}.log"
        self.process = None
        self._clock = cluster.scratch / f"clock-{number}"
        self._lock = threading.RLock()
        cluster.network.add(number)
        shell(f"mkdir {self.disk}; mount -t tmpfs -o size=512m none {self.disk}")
        self.set_clock(0)

    def start(self, failpoints=None, **settings):
        cluster = self.cluster
        failpoints = ",".join(filter(None, [failpoints, cluster.failpoints]))
        settings = cluster.settings | settings
        environment = os.environ | SETTINGS | settings | ({"TESSERA_FAILPOINTS": failpoints} if failpoints else {})
        if cluster.zones:
            environment["TESSERA_ZONE"] = self.zone()
        if cluster.false_clocks:
            (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
            environment |= {
                "LD_PRELOAD": library,
                "FAKETIME_TIMESTAMP_FILE": str(self._clock),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }
        command = [
            *cluster.network.inside(self.number),
            cluster.binary,
            "node",
            "--data",
            self.data,
            "--listen",
            self.address,
            "--seeds",
            cluster.seeds,
            "--machine",
            f"machine-{self.number}",
            "--workers",
            "2",
            "--memory",
            "1GiB",
            "--secret-file",
            cluster.secret,
        ]
        with self._lock, open(self.log, "a") as log:
            print(f"--- started at {cluster.history.now():.1f} s {failpoints or ''}", file=log, flush=True)
            self.process = subprocess.Popen(command, env=environment, stdout=log, stderr=log, start_new_session=True)
            threading.Thread(target=self._supervise, args=(self.process,), daemon=True).start()

    def zone(self):
        return self.cluster.zones[self.number % len(self.cluster.zones)]

    def _supervise(self, process):
        code = process.wait()
        with self._lock:
            if self.process is not process:
                return
            if code != -signal.SIGKILL:
                last_words = self.log.read_text(errors="replace").splitlines()[-1].split("Z ", 1)[-1].strip()
                self.cluster.history.add("exit", node=self.address, code=code, last_words=last_words)
            self.signal(signal.SIGKILL)
        time.sleep(1)
        with self._lock:
            if self.process is process:
                self.start()

    def signal(self, number):
        """Reaches the node's child processes too."""
        with self._lock, suppress(ProcessLookupError):
            if self.process:
                os.killpg(self.process.pid, number)

    def wait_until_stopped(self):
        """After SIGSTOP, threads write on until one of them has been scheduled to take it. One that is spawning a child never stops."""
        process, deadline = self.process, time.monotonic() + 5
        family = [folder for folder, _, group in _stats("/proc/[0-9]*") if process and group == process.pid]
        for folder in family:
            while any(state not in "TZX" for _, state, _ in _stats(f"{folder}/task/*")) and time.monotonic() < deadline:
                time.sleep(0.001)

    def reasoners(self):
        return self.children(lambda pid: _runs(pid, b"attempt"))

    def sandboxes(self):
        return self.children(lambda pid: _runs(pid, b"sandbox"))

    def children(self, is_meant=lambda pid: not _runs(pid, b"sandbox")):
        """By default all but the sandboxes, which stay when they are idle. One that has ended counts until it is reaped."""
        lists = Path(f"/proc/{self.process.pid}/task").glob("*/children")
        with suppress(FileNotFoundError, ProcessLookupError):
            return [int(pid) for path in lists for pid in path.read_text().split() if is_meant(pid)]
        return []

    def kill(self):
        with self._lock:
            self.signal(signal.SIGKILL)
            process, self.process = self.process, None
        if process:
            process.wait()

    def terminate(self):
        """Asks for an orderly stop, and returns the process for the caller to wait on."""
        with self._lock:
            process, self.process = self.process, None
        process.terminate()
        return process

    @contextmanager
    def crawling(self, seconds):
        done = threading.Event()

        def stutter():
            while not done.wait(0.005):
                self.signal(signal.SIGSTOP)
                done.wait(seconds)
                self.signal(signal.SIGCONT)

        thread = threading.Thread(target=stutter, daemon=True)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def set_clock(self, offset):
        self._clock.with_suffix(".new").write_text(f"{offset:+d}\n")
        self._clock.with_suffix(".new").replace(self._clock)

    def wipe(self):
        shutil.rmtree(self.data)

    def back_up(self):
        """Copies the disk as it is at one instant, and returns the function that puts the copy back."""
        copy = self.disk.with_suffix(".old")
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)
        self.wait_until_stopped()
        shutil.copytree(self.data, copy)
        self.signal(signal.SIGCONT)

        def roll_back():
            self.wipe()
            shutil.move(copy, self.data)

        return roll_back

    def fill_disk(self, leaving):
        with open(self.disk / "ballast", "wb", buffering=0) as ballast:
            try:
                while shutil.disk_usage(self.disk).free > leaving:
                    ballast.write(bytes(1 << 20))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise

    def make_room(self):
        (self.disk / "ballast").unlink()

    def files(self):
        return sorted((self.data / "files").glob("*"))


class Cluster:
    def __init__(self, binary, history, size, false_clocks, zones=""):
        self.binary, self.history, self.false_clocks, self.zones = binary, history, false_clocks, zones
        self.scratch = history.folder / "scratch"
        shell(f"mkdir {self.scratch}; mount -t tmpfs none {self.scratch}")
        self.secret = self.scratch / "secret"
        self.secret.write_text(os.urandom(32).hex())
        self.token = make_token(binary, self.secret)
        self.network = Network()
        self.seeds = ",".join(f"{host(number)}:{PORT}" for number in range(size))
        self.nodes, self.addresses, self._made = [], [], 0
        self.replaced = False
        # Every node that is started has these too.
        self.failpoints, self.settings = None, {}
        for _ in range(size):
            self.add()

    def add(self):
        node = Node(self, self._made)
        self._made += 1
        self.nodes.append(node)
        self.addresses.append(node.address)
        node.start()
        return node

    def discard(self, node):
        node.kill()
        node.wipe()
        self.nodes.remove(node)
        self.addresses.remove(node.address)

    def replace(self, size):
        """Destroys every node, and starts blank ones at other addresses."""
        self.replaced = True
        for node in list(self.nodes):
            self.discard(node)
        self.seeds = ",".join(f"{host(self._made + i)}:{PORT}" for i in range(size))
        for _ in range(size):
            self.add()

    def command(self, node, *arguments, failpoints=None):
        """Runs a client command against one node, and tells whether it succeeded."""
        environment = os.environ | {
            "TESSERA_URL": f"http://{node}",
            "TESSERA_TOKEN": self.token,
            "TESSERA_SECRET_FILE": str(self.secret),
            "TESSERA_PATIENCE": "60",
            **({"TESSERA_FAILPOINTS": failpoints} if failpoints else {}),
        }
        with open(self.history.folder / "commands.log", "a") as log, suppress(subprocess.TimeoutExpired):
            print(f"--- {self.history.now():.1f} s:", *arguments, file=log, flush=True)
            return (
                subprocess.run(
                    [self.binary, *arguments], env=environment, stdout=log, stderr=log, timeout=120
                ).returncode
                == 0
            )

    def copies(self):
        """The paths of all chunks and segments, by name."""
        paths = defaultdict(list)
        for node in self.nodes:
            for path in node.files():
                paths[path.name].append(path)
        return paths

    def keep_disks(self):
        """Stops the nodes and saves their data beside the history, as the disks go with the namespace."""
        for node in self.nodes:
            node.kill()
        for node in self.nodes:
            with suppress(OSError):
                shutil.copytree(node.data, self.history.folder / f"node-{node.number}")
