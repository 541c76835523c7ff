"""Clusters of many one-worker nodes with a secret. Each node can get limits of CPU and disk, through cgroups (v1) that the script makes and removes."""

import atexit
import base64
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import TMP, Cluster, file, scene, tessera, wait

GROUP_ID = 40_000
CONTROL = bool(os.environ.get("CONTROL"))


def setting(name, default):
    return type(default)(os.environ.get(name, default))


class Many(Cluster):
    """`limits` names the controllers in which each node gets a cgroup. `own_flags` gives further flags for single nodes."""

    def __init__(self, nodes, limits=(), flags=(), own_flags=None, memory="3GiB", rules=(), env=None):
        self.limits, self.own_flags, self.groups = limits, own_flags or {}, []
        atexit.register(self.remove_groups)
        secret = file("secret", base64.b64encode(os.urandom(32)))
        token = tessera("token", "--secret-file", secret, "--role", "admin", "--name", "test")
        scene(token.returncode == 0, f"token: {token.stderr}")
        super().__init__(
            nodes,
            rules,
            ["--secret-file", secret, *flags],
            {"TESSERA_MEMORY": memory, "TOKIO_WORKER_THREADS": "1", **(env or {})},
            token.stdout.strip(),
            workers=1,
        )

    def group(self, controller, node):
        return Path(f"/sys/fs/cgroup/{controller}/{TMP.name}/{self.folder.name}-{node}")

    def start(self, node, env=None, seeds=None):
        common = self.flags
        self.flags = [*common, *self.own_flags.get(node, ())]
        # Its packets are known by its group id.
        os.setegid(GROUP_ID + node)
        super().start(node, env, range(min(3, self.size)) if seeds is None else seeds)
        os.setegid(0)
        self.flags = common
        for controller in self.limits:
            group = self.group(controller, node)
            group.mkdir(parents=True, exist_ok=True)
            self.groups.append(group)
            (group / "cgroup.procs").write_text(str(self.processes[node].pid))

    def remove_groups(self):
        for group in [*self.groups, *{it.parent for it in self.groups}]:
            wait(
                lambda: not group.exists() or subprocess.run(["rmdir", group], capture_output=True).returncode == 0,  # noqa: B023
                10,
            )

    def limit_disk(self, node, bytes_per_second, way="read"):
        """0 lifts the limit."""
        device = os.stat(self.folder).st_dev
        (self.group("blkio", node) / f"blkio.throttle.{way}_bps_device").write_text(
            f"{os.major(device)}:{os.minor(device)} {int(bytes_per_second)}"
        )

    def limit_cpu(self, node, cores, period_us=20_000):
        """None lifts the limit."""
        (self.group("cpu", node) / "cpu.cfs_period_us").write_text(str(period_us))
        (self.group("cpu", node) / "cpu.cfs_quota_us").write_text(str(int(cores * period_us) if cores else -1))

    def limit_traffic(self, node, bytes_per_second):
        """Limits both ways together, as one busy core does. That holds for those of the node's connections that
        have carried bulk. So heartbeats and clients do not wait behind it."""
        if "htb" not in shell("tc qdisc show dev lo"):
            shell(
                "tc qdisc add dev lo root handle 1: htb && nft add table ip rig && nft 'add chain ip rig out { type filter hook output priority 0; }'"
            )
        own, bulk, queue = 2 * node + 1, 2 * node + 2, f"1:{node + 1:x}"
        shell(
            f"tc class add dev lo parent 1: classid {queue} htb rate {int(8 * bytes_per_second)}bit burst 256k quantum 65536"
            f" && tc qdisc add dev lo parent {queue} pfifo limit 10000"
            f" && nft add rule ip rig out meta skgid {GROUP_ID + node} ct mark 0 ct mark set {own}"
            f" && nft add rule ip rig out ct mark {own} meta length gt 20000 ct mark set {bulk}"
            f" && nft add rule ip rig out ct mark {bulk} meta priority set {queue}"
        )

    def moved_bytes(self, node):
        """Under its limit of traffic."""
        return int(re.search(r"Sent (\d+)", shell(f"tc -s class show dev lo classid 1:{node + 1:x}"))[1])

    def children(self, node):
        found = []
        for task in Path(f"/proc/{self.processes[node].pid}/task").iterdir():
            try:
                found += (task / "children").read_text().split()
            except OSError:
                pass
        return [int(it) for it in found]

    def reasoner(self, node):
        for pid in self.children(node):
            try:
                if b"sandbox" not in Path(f"/proc/{pid}/cmdline").read_bytes():
                    return pid
            except OSError:
                pass


def shell(command):
    done = subprocess.run(command, shell=True, capture_output=True, text=True)
    scene(done.returncode == 0, f"{command}: {done.stderr}")
    return done.stdout


def status(pid, field):
    """A field of /proc/PID/status, in MiB if it is a size. 0 if the process is gone."""
    try:
        number, *unit = re.search(rf"{field}:\s+(.*)", Path(f"/proc/{pid}/status").read_text())[1].split()
        return int(number) / 1024 if unit else int(number)
    except (OSError, TypeError):
        return 0


def cpu_seconds(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13])) / os.sysconf(
        "SC_CLK_TCK"
    )


def connections_made():
    rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    return int(dict(zip(*rows, strict=False))["ActiveOpens"])


def each(work, items, at_once=8):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))


class Machines(Many):
    """Each node has a network namespace of its own, on one bridge. So it counts only its own packets, as on a machine."""

    def __init__(self, nodes, flags=(), **named):
        shell("ip link add name lan mtu 60000 type bridge && ip addr add 10.9.255.254/16 dev lan && ip link set lan up")
        self.holders = []
        atexit.register(lambda: [(it.kill(), it.wait()) for it in self.holders])
        own, bridge = os.readlink("/proc/self/ns/net"), self.mac(0xFFFF)
        shell(f"ip link set lan address {bridge}")
        for node in range(nodes):
            self.holders.append(holder := subprocess.Popen(["unshare", "--net", "sleep", "900"]))
            wait(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own, 5, 0.005)
            shell(
                f"ip link add v{node} mtu 60000 type veth peer name eth0 address {self.mac(node)} mtu 60000 netns {holder.pid} && ip link set v{node} master lan up"
            )
            # Learnt neighbours of all namespaces share one small table.
            known = "".join(
                f"neigh add {self.host(it)} lladdr {self.mac(it)} dev eth0 nud permanent\n"
                for it in range(nodes)
                if it != node
            )
            setup = f"link set lo up\naddr add {self.host(node)}/16 dev eth0\nlink set eth0 up\n{known}neigh add 10.9.255.254 lladdr {bridge} dev eth0 nud permanent\n"
            subprocess.run(
                ["nsenter", "-t", str(holder.pid), "-n", "ip", "-batch", "-"], input=setup, text=True, check=True
            )
            shell(f"ip neigh add {self.host(node)} lladdr {self.mac(node)} dev lan nud permanent")
        super().__init__(nodes, flags=["--insecure", *flags], **named)

    def host(self, node):
        return f"10.9.0.{node + 1}"

    def mac(self, node):
        return f"02:00:00:00:{node >> 8:02x}:{node & 255:02x}"

    def address(self, node):
        return f"{self.host(node)}:7400"

    def start(self, node, env=None, seeds=None):
        with open("/proc/thread-self/ns/net") as back, open(f"/proc/{self.holders[node].pid}/ns/net") as there:
            enter(there)
            try:
                super().start(node, env, seeds)
            finally:
                enter(back)

    def inside(self, node, command):
        return shell(f"nsenter -t {self.holders[node].pid} -n {command}")

    def limit_link(self, node, bytes_per_second):
        """Limits what the node sends in large packets. Heartbeats do not wait behind those."""
        for command in (
            "tc qdisc add dev eth0 root handle 1: htb",
            f"tc class add dev eth0 parent 1: classid 1:1 htb rate {int(8 * bytes_per_second)}bit burst 64k quantum 65536",
            "nft add table ip rig",
            "nft 'add chain ip rig out { type filter hook output priority 0; }'",
            "nft add rule ip rig out meta length gt 2000 meta priority set 1:1",
        ):
            self.inside(node, command)

    def sent_bytes(self, node):
        return int(Path(f"/proc/{self.holders[node].pid}/net/dev").read_text().split("eth0:")[1].split()[8])

    def tcp(self, node):
        """The kernel's counters."""
        rows = [
            line.split()
            for name in ("snmp", "netstat")
            for line in Path(f"/proc/{self.holders[node].pid}/net/{name}").read_text().splitlines()
            if line.startswith("Tcp")
        ]
        return {
            name: int(value)
            for names, values in zip(rows[::2], rows[1::2], strict=False)
            for name, value in zip(names[1:], values[1:], strict=False)
        }


def enter(namespace):
    import ctypes

    scene(ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0, "cannot enter a network namespace")
