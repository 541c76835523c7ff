"""A real network on one machine: a namespace for each node, joined by a bridge, cut and slowed by nftables and tc.

It must be made inside fresh network and mount namespaces. Clients sit on the bridge and are never cut off, so they can
ask both sides of a partition.
"""

import subprocess

PORT = 7400


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def host(number):
    return f"10.0.0.{number + 1}"


class Network:
    def __init__(self):
        self._impaired = set()
        shell("""
            mkdir -p /run/netns; mount -t tmpfs none /run/netns
            ip link set lo up
            ip link add name hub type bridge; ip address add 10.0.0.254/24 dev hub; ip link set hub up
        """)

    def add(self, n):
        shell(f"""
            ip netns add n{n}
            ip link add name to{n} type veth peer name eth0 netns n{n}; ip link set to{n} master hub up
            ip -n n{n} address add {host(n)}/24 dev eth0; ip -n n{n} link set eth0 up; ip -n n{n} link set lo up
        """)

    def inside(self, n):
        return ["ip", "netns", "exec", f"n{n}"]

    def drop(self, senders, receivers, which=""):
        """Silently drops the packets from senders to receivers, or those of them that the nftables test `which` picks."""
        for n in receivers:
            sources = ", ".join(host(sender) for sender in senders if sender != n)
            rules = f"table ip faults {{ chain input {{ type filter hook input priority 0; ip saddr {{ {sources} }} {which} drop; }}; }}"
            subprocess.run([*self.inside(n), "nft", rules], check=True)
            self._impaired.add(n)

    def cut(self, side, other):
        self.drop(side, other)
        self.drop(other, side)

    def throttle(self, n, rate, incoming=False):
        """Packets from the node, or to it, queue for up to half a second behind this rate."""
        end = f"qdisc replace dev to{n}" if incoming else f"-n n{n} qdisc replace dev eth0"
        shell(f"tc {end} root tbf rate {rate} burst 32k latency 500ms")
        self._impaired.add(n)

    def heal(self):
        for n in self._impaired:
            shell(f"ip netns exec n{n} nft flush ruleset; tc -n n{n} qdisc replace dev eth0 root noqueue")
            shell(f"tc qdisc replace dev to{n} root noqueue")
        self._impaired.clear()
