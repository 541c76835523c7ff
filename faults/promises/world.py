"""Real nodes, each with a network namespace and a small ext4 disk of its own, the record, and the faults."""

import fcntl
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

TESSERA = os.path.abspath(os.environ.get("TESSERA", "target/release/tessera"))
FAILPOINTS = os.environ.get(
    "FAILPOINTS",
    """upload-after-chunk upload-before-save upload-after-save group-before-save group-after-save
    checkpoint-before-commit checkpoint-after-commit before-publication after-publication release-while-reading release-after-picking
    release-before-picking release-while-helping
    release-after-file fold-before-commit draft-before-publication draft-after-publication withdrawal-before-save purge-before-rewrite
    purge-before-publication purge-after-chunk purge-while-erasing archive-before-manifest merge-before-copies file-before-sync
    fold-after-chunk fold-after-commit fold-before-collecting purge-after-cleaning purge-after-segment update-after-step update-evaluated
    seal-after-commit seal-after-pack seal-before-commit draft-before-checking-datasets archive-before-pruning archive-while-tidying merge-after-commit""",
).split()


def sh(command, check=True):
    return subprocess.run(command, shell=True, check=check, capture_output=True).returncode == 0


class Record:
    """One line of JSON for each request, command and fault. Large contents are kept once, under their hash."""

    def __init__(self, folder):
        self.file, self.lock, self.zero, self.kept = (
            open(folder / "record.jsonl", "w"),
            threading.RLock(),
            time.monotonic(),
            set(),
        )

    def now(self):
        return round(time.monotonic() - self.zero, 4)

    def add(self, op, **fields):
        event = {"op": op, "t1": self.now(), **fields}
        with self.lock:
            print(json.dumps(event), file=self.file, flush=True)
        return event

    def keep(self, rows):
        key = hashlib.sha1("\n".join(rows := sorted(rows)).encode()).hexdigest()[:16]
        with self.lock:
            if key not in self.kept:
                self.kept.add(key)
                self.add("content", key=key, rows=rows)
        return key


class Disk:
    """A loss of power drops all that has not been synced."""

    def __init__(self, path, megabytes):
        self.path, self.image = path, path.with_suffix(".img")
        sh(f"mkdir {path} && truncate -s {megabytes}M {self.image} && mkfs.ext4 -q -m 0 -b 4096 -i 8192 {self.image}")
        self.mount()

    def mount(self):
        sh(f"mount -o loop,commit=600,noauto_da_alloc,discard {self.image} {self.path}")

    def lose_power(self):
        descriptor = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without flushing the journal
        os.close(descriptor)

    def power_on(self):
        while not sh(f"umount {self.path}", False):
            time.sleep(0.1)
        self.mount()
        (self.path / "filler").unlink(True)  # Its deletion may have been lost too.


class Node:
    def __init__(self, world, number):
        self.world, self.number, self.host = world, number, f"10.9.0.{10 + number}"
        self.address, self.process, self.lock, self.busy = (
            f"{self.host}:7400",
            None,
            threading.RLock(),
            threading.Lock(),
        )
        self.disk, self.machine, self.zone = Disk(world.scratch / f"disk{number}", 320), f"m{number}", ""
        self.data, self.log, n = self.disk.path / "data", world.out / f"node{number}.log", number
        sh(
            f"ip netns add n{n} && ip link add v{n} type veth peer name eth0 netns n{n} && ip link set v{n} master br0 up && ip -n n{n} link set lo up"
            f" && ip -n n{n} addr add {self.host}/24 dev eth0 && ip -n n{n} link set eth0 up"
        )

    def start(self, **settings):
        w = self.world
        command = [
            "nsenter",
            f"--net=/run/netns/n{self.number}",
            TESSERA,
            "node",
            "--data",
            self.data,
            "--listen",
            self.address,
            "--seeds",
            w.seeds,
            "--insecure",
            "--machine",
            self.machine,
            "--zone",
            self.zone,
            "--workers",
            "1",
            "--memory",
            "1GiB",
            "--secret-file",
            w.secret,
            "--keep-named",
            "4s",
            "--purge-grace",
            "1s",
            "--scrub-every",
            "5s",
        ]
        with self.lock, open(self.log, "a") as log:
            print(f"--- started at {w.record.now()} {settings}", file=log, flush=True)
            self.process = subprocess.Popen(
                command, env=os.environ | w.settings | settings, stdout=log, stderr=log, start_new_session=True
            )

    def supervise(self):
        """Starts a node again that has ended unbidden. Only a failpoint's SIGKILL is no fault of its own."""
        with self.lock:
            if self.process and (ended := os.waitid(os.P_PID, self.process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
                self.world.record.add(
                    "exit",
                    node=self.number,
                    killed=ended.si_code == os.CLD_KILLED and ended.si_status == 9,
                    code=ended.si_status,
                    said=self.log.read_text(errors="replace")[-400:],
                )
                self.kill()
                self.start()

    def signal(self, number):
        with self.lock, suppress(ProcessLookupError):
            if self.process:
                os.killpg(self.process.pid, number)

    def kill(self):
        with self.lock:
            self.signal(signal.SIGKILL)
            if self.process:
                self.process.wait()
            self.process = None

    def terminate(self):
        with self.lock:
            t0 = self.world.record.now()
            os.kill(self.process.pid, signal.SIGTERM)
            while (
                not (ended := os.waitid(os.P_PID, self.process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))
                and self.world.record.now() < t0 + 30
            ):
                time.sleep(0.05)
            self.world.record.add("sigterm", t0=t0, ended=bool(ended), node=self.number)
            self.kill()

    def deaf_to(self, others, table):
        rules = "add table ip {}; add chain ip {} i {{ type filter hook input priority 0; }}; add rule ip {} i ip saddr {{ {} }} drop".format(
            table, table, table, ",".join(it.host for it in others)
        )
        sh(f"nsenter --net=/run/netns/n{self.number} nft '{rules}'")

    def hear(self, table):
        sh(f"nsenter --net=/run/netns/n{self.number} nft delete table ip {table}", False)


class World:
    def __init__(self, out, size, settings, zones="", spares=0):
        self.out, self.scratch, self.record, self.settings = out, out / "scratch", Record(out), settings
        sh(
            f"mkdir -p {self.scratch} && mount -t tmpfs none {self.scratch} && mount -t tmpfs none /run && mkdir /run/netns"
        )
        sh("ip link set lo up && ip link add br0 type bridge && ip addr add 10.9.0.1/24 dev br0 && ip link set br0 up")
        self.secret, self.remains = self.scratch / "secret", []
        self.secret.write_text(os.urandom(32).hex())
        self.secret.chmod(0o600)
        self.token, self.archive = self.make_token("admin", "operator"), Disk(self.scratch / "archive", 500)
        self.all, self.retired = (
            [Node(self, n) for n in range(size + spares)],
            [],
        )  # A retired node has been removed, and still runs.
        self.nodes = self.all[:size]
        for node, zone in zip(self.nodes, zones, strict=False):
            node.zone = zone
        self.start_all()
        threading.Thread(target=self.supervise, daemon=True).start()

    @property
    def seeds(self):
        return ",".join(it.address for it in self.nodes)

    def start_all(self):
        for node in self.nodes:
            node.start()

    def start_afresh(self, size, zones=""):
        for node in self.all:
            node.kill()
            shutil.rmtree(node.data, ignore_errors=True)
            node.machine, node.zone = f"m{node.number}", zones[node.number : node.number + 1]
        self.nodes = self.all[:size]
        self.start_all()

    def supervise(self):
        while not time.sleep(0.5):
            for node in self.all:
                if node.lock.acquire(blocking=False):
                    node.supervise()
                    node.lock.release()

    def make_token(self, role, name, *more):
        return subprocess.run(
            [TESSERA, "token", "--secret-file", self.secret, "--role", role, "--name", name, *more],
            capture_output=True,
            text=True,
            check=True,
        ).stdout.strip()

    def http(self, method, path, body=None, headers=None, node=None, timeout=12, token=None):
        """The status is 0 if there was no whole answer."""
        if headers is None:
            headers = {}
        node = node or random.choice(self.nodes + self.retired)
        answer = {
            "t0": self.record.now(),
            "wall0": time.time(),
            "node": node.number,
            "status": 0,
            "headers": {},
            "text": "",
        }
        connection = http.client.HTTPConnection(node.address, timeout=timeout)
        with suppress(OSError, http.client.HTTPException):
            connection.request(method, path, body, {"Authorization": f"Bearer {token or self.token}", **headers})
            got = connection.getresponse()
            answer |= {
                "text": got.read().decode(),
                "status": got.status,
                "headers": {k.lower(): v for k, v in got.getheaders()},
            }
        connection.close()
        answer["t1"], h = self.record.now(), answer["headers"]
        self.record.add(
            "http",
            t0=answer["t0"],
            method=method,
            path=path[:150],
            node=node.number,
            status=answer["status"],
            said=answer["text"][:500] * (answer["status"] >= 400),
            is_problem="problem+json" in h.get("content-type", ""),
            retry="retry-after" in h,
        )
        return answer

    def settle(self, *request, patience=240, **named):
        """Repeats a request until it has an outcome."""
        first, tries = self.record.now(), 1
        while (answer := self.http(*request, **named))["status"] in (0, 503) and self.record.now() < first + patience:
            tries += 1
            time.sleep(random.uniform(0.1, 0.6))
        return answer | {"t0": first, "tries": tries}

    def json(self, *request, **named):
        answer = self.settle(*request, **named)
        return json.loads(answer["text"]) if 200 <= answer["status"] < 300 else None

    def command(self, *words, patience=300):
        """Repeats a command until it succeeds or is refused."""
        t0, tries = self.record.now(), 0
        while True:
            urls = ",".join(f"http://{it.address}" for it in random.sample(self.nodes, len(self.nodes)))
            settings = {"TESSERA_URL": urls, "TESSERA_TOKEN": self.token, "TESSERA_INSECURE": "true"}
            try:
                done = subprocess.run(
                    [TESSERA, *map(str, words)],
                    env=os.environ | settings,
                    capture_output=True,
                    text=True,
                    timeout=patience,
                    stdin=subprocess.DEVNULL,
                )
                code, said = done.returncode, (done.stdout[-600:] + done.stderr[-600:])
            except subprocess.TimeoutExpired:
                code, said = None, "it has not ended"
            tries += 1
            event = self.record.add("command", t0=t0, words=list(map(str, words)), code=code, said=said, tries=tries)
            if code in (0, 2) or self.record.now() > t0 + patience or tries >= 8:
                return event
            time.sleep(0.5)

    def is_whole(self):
        if not all(self.http("GET", "/readyz", node=it, timeout=2)["status"] == 200 for it in self.nodes):
            return False
        answer = self.http("GET", "/status", timeout=2)
        return (
            answer["status"] == 200
            and (s := json.loads(answer["text"]))["under_replicated"] == 0
            and all(it["live"] for it in s["nodes"])
        )

    def member(self, node):
        """What the status says of a node."""
        return next(
            (it for it in (self.json("GET", "/status") or {"nodes": []})["nodes"] if it["address"] == node.address),
            None,
        )

    def heal(self, seconds=150):
        t0 = self.record.now()
        while not (met := self.is_whole()) and self.record.now() < t0 + seconds:
            time.sleep(0.3)
        self.record.add(
            "heal",
            t0=t0,
            met=met,
            said=""
            if met
            else [
                self.http("GET", path, node=it, timeout=3)["text"][:1500]
                for it in self.nodes
                for path in ("/readyz", "/status")
            ],
        )
        return met


class Faults:
    """Spells of up to three overlapping faults alternate with calms. A spell spoils at most one disk, and begins with a whole cluster."""

    LIGHT = "kill kill pause pause sigterm isolate split one_way pair failpoint failpoint power power_all stop_all kill_reasoner slow_link full_all full_archive".split()
    DISKS = "empty old_disk old_disk full flip failing_disk hanging_disk".split()
    ONLY_IF_NAMED, TOUCH_OTHERS = (
        ["two_empty"],
        "replace_disks copied_disk restart_in_turn zone_lost zone_power rezone".split(),
    )

    def __init__(self, world, rng, only=None):
        self.w, self.rng, self.old, self.count = world, rng, {}, 0
        self.light, self.disks = (
            [it for it in kinds if not only or it in only]
            for kinds in (self.LIGHT, self.DISKS + self.ONLY_IF_NAMED * bool(only))
        )
        self.archive_lock = threading.Lock()

    def run(self, seconds):
        end = self.w.record.now() + seconds
        while self.w.record.now() < end and self.w.heal():
            time.sleep(self.rng.uniform(2, 7))
            self.spell()

    def spell(self):
        kinds = [self.rng.choice(self.light) for _ in range(self.rng.choice([1, 2, 2]) if self.light else 0)]
        if any(it.endswith("_all") for it in kinds):
            kinds = [next(it for it in kinds if it.endswith("_all"))]
        kinds += [self.rng.choice(self.disks)] if self.disks and self.rng.random() < 0.45 else []
        leader = next(
            (
                it["address"]
                for it in (self.w.json("GET", "/status", patience=3) or {"nodes": []})["nodes"]
                if it["leader"]
            ),
            None,
        )
        order = self.rng.sample(self.w.nodes, len(self.w.nodes))
        if self.rng.random() < 0.5:
            order.sort(key=lambda it: it.address != leader)
        threads = [
            threading.Thread(target=self.strike, args=(kind, node, random.Random(self.rng.random())))
            for kind, node in zip(kinds, order, strict=False)
        ]
        [it.start() for it in threads], [it.join() for it in threads]

    def strike(self, kind, node, rng):
        time.sleep(rng.uniform(0, 2))
        held = self.w.nodes if kind.endswith("_all") or kind in self.TOUCH_OTHERS else [node]
        [it.busy.acquire() for it in held]
        t0 = self.w.record.now()
        try:
            getattr(self, kind)(node, rng)
        except Exception:
            self.w.record.add("crash", said=traceback.format_exc())
        self.w.record.add("fault", t0=t0, kind=kind, node=node.number)
        [it.busy.release() for it in held]

    def kill(self, node, rng):
        node.kill()
        if node not in self.old or rng.random() < 0.3:
            self.old[node] = self.w.scratch / f"old{node.number}"
            sh(f"rm -rf {self.old[node]}; cp -a {node.data} {self.old[node]}")
        time.sleep(rng.choice([0, 1, 4]))
        node.start()

    def sigterm(self, node, rng):
        node.terminate(), node.start()

    def pause(self, node, rng):
        node.signal(signal.SIGSTOP), time.sleep(rng.choice([1, 4, 7, 14])), node.signal(signal.SIGCONT)

    def kill_reasoner(self, node, rng):
        for _ in range(4):
            time.sleep(rng.random())
            with node.lock, suppress(OSError):
                for pid in (
                    pid
                    for it in Path(f"/proc/{node.process.pid}/task").glob("*/children")
                    for pid in it.read_text().split()
                ):
                    handle = os.pidfd_open(int(pid))
                    if os.getpgid(int(pid)) == node.process.pid:
                        signal.pidfd_send_signal(handle, signal.SIGKILL)
                    os.close(handle)

    def failpoint(self, node, rng):
        node.kill()
        node.start(
            TESSERA_FAILPOINTS=",".join(
                f"{it}=crash@{rng.randint(1, 3)}" for it in rng.sample(FAILPOINTS, min(4, len(FAILPOINTS)))
            )
        )

    def cut(self, deaf, rng):
        self.count += 1
        table = f"t{self.count}x{rng.randrange(10**6)}"
        [node.deaf_to(others, table) for node, others in deaf.items()]
        time.sleep(rng.uniform(2, 8))
        [node.hear(table) for node in deaf]

    def sides(self, one, rng):
        other = [it for it in self.w.nodes if it not in one]
        self.cut({it: other for it in one} | {it: one for it in other}, rng)

    def isolate(self, node, rng):
        self.sides([node], rng)

    def split(self, node, rng):
        self.sides([node, rng.choice([it for it in self.w.nodes if it is not node])], rng)

    def one_way(self, node, rng):
        others = [it for it in self.w.nodes if it is not node]
        self.cut({node: others} if rng.random() < 0.5 else {it: [node] for it in others}, rng)

    def pair(self, node, rng):
        other = rng.choice([it for it in self.w.nodes if it is not node])
        self.cut({node: [other], other: [node]}, rng)

    def power(self, node, rng, nodes=None, more=()):
        nodes, t0 = nodes or [node], self.w.record.now()
        disks = [it.disk for it in nodes] + list(more)
        [it.lock.acquire() for it in nodes], [it.signal(signal.SIGSTOP) for it in nodes], time.sleep(0.05)
        [it.lose_power() for it in disks], [it.kill() for it in nodes], [it.power_on() for it in disks]
        if more:  # As if only the archive, or only some of the disks, had come through.
            [shutil.rmtree(it[0], True) for it in self.w.remains[:-3]]
            self.w.remains.append((place := self.w.scratch / f"remains{len(self.w.remains)}", t0))
            sh(f"mkdir {place} && cp -a {self.w.archive.path}/a {place}/archive")
            [sh(f"cp -a {it.data} {place}/disk{it.number}", False) for it in nodes]
        [it.start() for it in nodes], [it.lock.release() for it in nodes]

    def power_all(self, node, rng):
        self.power(node, rng, self.w.nodes, [self.w.archive])

    def stop_all(self, node, rng):
        [it.kill() for it in self.w.nodes]
        [(time.sleep(rng.random() / 2), it.start()) for it in rng.sample(self.w.nodes, len(self.w.nodes))]

    def empty(self, node, rng):
        node.kill(), time.sleep(0.2), shutil.rmtree(node.data), node.start()

    def old_disk(self, node, rng):
        node.kill(), time.sleep(0.2)
        if node in self.old:
            sh(f"rm -rf {node.data}; cp -a {self.old[node]} {node.data}; sync -f {node.data}")
        else:
            self.old[node] = self.w.scratch / f"old{node.number}"
            sh(f"rm -rf {self.old[node]}; cp -a {node.data} {self.old[node]}")
        node.start()

    def full(self, node, rng):
        filler = node.disk.path / "filler"
        sh(f"fallocate -l 1G {filler}", False)
        time.sleep(rng.uniform(3, 8))
        filler.unlink()

    def flip(self, node, rng):
        files = [it for it in (node.data / "files").rglob("*") if it.is_file()]
        for path in rng.sample(files, min(3, len(files))):
            with suppress(OSError, ValueError, IndexError), open(path, "r+b") as file:
                file.seek(at := rng.randrange(path.stat().st_size))
                byte = file.read(1)[0]
                file.seek(at), file.write(bytes([byte ^ 4]))
        time.sleep(8)

    def two_empty(self, node, rng):
        """Beyond what a version outlives, but no batch may be lost."""
        both = [node, rng.choice([it for it in self.w.nodes if it is not node])]
        with both[1].busy:
            [it.kill() for it in both], time.sleep(0.2), [(shutil.rmtree(it.data), it.start()) for it in both]

    def failing_disk(self, node, rng):
        """The node goes on for a while on a disk that gives errors."""
        with node.lock:
            node.disk.lose_power(), time.sleep(rng.uniform(1, 6)), node.kill(), node.disk.power_on(), node.start()

    def hanging_disk(self, node, rng):
        sh(f"fsfreeze -f {node.disk.path}"), time.sleep(rng.choice([2, 6, 25])), sh(f"fsfreeze -u {node.disk.path}")

    def full_all(self, node, rng):
        [sh(f"fallocate -l 1G {it.disk.path}/filler", False) for it in self.w.nodes]
        time.sleep(rng.uniform(2, 6))
        [(it.disk.path / "filler").unlink(True) for it in self.w.nodes]

    def full_archive(self, node, rng):
        with self.archive_lock:
            (
                sh(f"fallocate -l 1G {self.w.archive.path}/filler", False),
                time.sleep(rng.uniform(3, 14)),
                (self.w.archive.path / "filler").unlink(True),
            )

    def slow_link(self, node, rng):
        tc = f"nsenter --net=/run/netns/n{node.number} tc qdisc"
        (
            sh(f"{tc} add dev eth0 root tbf rate {rng.choice(['200kbit', '1mbit'])} burst 8kb latency 400ms"),
            time.sleep(rng.uniform(3, 8)),
            sh(f"{tc} del dev eth0 root"),
        )
