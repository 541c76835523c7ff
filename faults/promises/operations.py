"""The operator's tasks of docs/operating/maintenance.md and deploy.md, done by the book under load, and the loss of zones. It records, and judges nothing."""

import itertools
import random
import shutil
import signal
import threading
import time
from contextlib import suppress

from world import Faults, sh


class Operations(Faults):
    """Half of the spells are tasks. One in which no node is lost for good may meet a passing fault of another node."""

    GENTLE = "drain add retire retire copies".split()
    ALONE = "forget replace_machine replace_disks copied_disk move restart_in_turn one_down".split()
    ZONES = "zone_lost zone_lost zone_cut zone_power rezone".split()
    PASSING = "kill pause sigterm isolate pair one_way power kill_reasoner slow_link".split()

    def __init__(self, world, rng, only, clients):
        super().__init__(world, rng, only)
        self.clients, self.size, self.machines, self.only = clients, len(world.nodes), itertools.count(100), only
        has_zones = len({it.zone for it in world.nodes}) >= 3
        self.tasks = [
            it for it in self.GENTLE + self.ALONE + self.ZONES * has_zones if not only or it in only or "tasks" in only
        ]

    def spell(self):
        self.note_members()
        if not self.tasks or (self.light or self.disks) and self.rng.random() < 0.5:
            return super().spell()
        kind, (node, other) = self.rng.choice(self.tasks), self.rng.sample(self.w.nodes, 2)
        if self.rng.random() < 0.3:
            node, other = sorted(
                (node, other) if not (leader := self.leader()) or leader in (node, other) else (leader, other),
                key=lambda it: it is not leader,
            )
        strikes = [(kind, node)] + [(self.rng.choice(self.PASSING), other)] * (
            kind in self.GENTLE and self.rng.random() < 0.6
        )
        threads = [threading.Thread(target=self.strike, args=(*it, random.Random(self.rng.random()))) for it in strikes]
        [it.start() for it in threads], [it.join() for it in threads]

    def leader(self):
        return next((it for it in self.w.nodes if (self.w.member(it) or {}).get("leader")), None)

    def note_members(self):
        if status := self.w.json("GET", "/status", patience=20):
            self.w.record.add(
                "members",
                wanted=sorted((it.address, it.machine, it.zone) for it in self.w.nodes),
                **{k: status[k] for k in ("nodes", "batch_copies", "segment_copies")},
            )

    def note(self, promise, what, is_met, seconds):
        """Waits for something that is promised to happen."""
        t0 = self.w.record.now()
        while not (met := bool(is_met())) and self.w.record.now() < t0 + seconds:
            time.sleep(0.1)
        self.w.record.add("awaited", t0=t0, promise=promise, what=what, met=met)
        return met

    def admin(self, promise, *words):
        done = self.w.command("admin", *words, patience=150)
        self.note(
            promise,
            f"admin {words[0]} succeeds: {done['said'][-300:] * (done['code'] != 0)}",
            lambda: done["code"] == 0 or done["tries"] > 1 and "there is no node" in done["said"],
            0,
        )

    def until_ready(self, promise, node):
        return self.note(
            promise,
            f"node {node.number} becomes ready",
            lambda: self.w.http("GET", "/readyz", node=node, timeout=2)["status"] == 200,
            120,
        )

    def goes_on(self, promise, rng):
        """While the fault lasts, a batch is saved and published."""

        def publishes():
            batch = self.clients.write(
                rng,
                {"kind": "patch", "steps": [[True, 'K t0 val "0"']]},
                "PUT",
                "/batches/",
                'A <x:t0> <x:val> "0" <x:K> .\n',
                {"Content-Type": "application/rdf-patch"},
            )
            return batch and self.w.command("run", patience=60)["code"] == 0

        self.note(promise, "writes and runs go on", publishes, 60)

    def spare(self, zone):
        node = next(it for it in self.w.all if it not in self.w.nodes)
        shutil.rmtree(node.data, True), self.old.pop(node, None)
        node.machine, node.zone = f"m{next(self.machines)}", zone
        return node

    def join(self, zone):
        (new := self.spare(zone)).start()
        self.until_ready("P70", new)
        self.w.nodes = [*self.w.nodes, new]

    def leave(self, node):
        self.w.nodes = [it for it in self.w.nodes if it is not node]

    def may_leave(self, node):
        return len(self.w.nodes) > 4 and sum(it.zone == node.zone for it in self.w.nodes) > 2

    def drain(self, node, rng):
        self.admin("P70", "drain", node.address)
        if len(self.w.nodes) > 3:
            self.note("P70", "a drained node is emptied", lambda: self.w.member(node)["stored_bytes"] == 0, 90)
        self.admin("P70", "drain", node.address, "--cancel")

    def add(self, node, rng):
        self.join(node.zone) if len(self.w.nodes) <= self.size else self.retire(node, rng)

    def retire(self, node, rng):
        """Clients go on asking the removed node for some seconds."""
        if not self.may_leave(node):
            if len(self.w.nodes) == len(self.w.all):
                return
            self.join(node.zone)
        self.admin("P70", "remove", node.address)
        self.w.retired = [node]
        self.leave(node), time.sleep(rng.choice([0, 4, 8]))
        self.w.retired = []
        node.kill(), shutil.rmtree(node.data)

    def forget(self, node, rng):
        if not self.may_leave(node):
            return self.replace_machine(node, rng)
        self.leave(node), node.kill(), shutil.rmtree(node.data), time.sleep(rng.choice([0, 5, 17]))
        self.remove_dead(node)

    def remove_dead(self, node):
        self.admin("P70", "remove", node.address)
        self.w.record.add("removed", short=(self.w.json("GET", "/status") or {}).get("under_replicated"))

    def replace_machine(self, node, rng):
        if len(self.w.nodes) < len(self.w.all):
            new = self.spare(node.zone)
            self.leave(node), node.kill(), shutil.rmtree(node.data), new.start(), self.until_ready("P70", new)
            self.w.nodes = [*self.w.nodes, new]
            self.remove_dead(node)

    def replace_disks(self, node, rng):
        """Three in turn, with nothing but /readyz between them."""
        for it in [node, *rng.sample([it for it in self.w.nodes if it is not node], 2)]:
            it.kill(), time.sleep(0.2), shutil.rmtree(it.data), it.start()
            if not self.until_ready("P254", it):
                return

    def copied_disk(self, node, rng):
        other = rng.choice([it for it in self.w.nodes if it is not node])
        node.kill(), time.sleep(0.2), other.signal(signal.SIGSTOP)
        sh(f"rm -rf {node.data}; cp -a {other.data} {node.data}; sync -f {node.data}")
        other.signal(signal.SIGCONT), node.start(), self.until_ready("P108 P254", node)

    def move(self, node, rng):
        if len(self.w.nodes) < len(self.w.all):
            new = self.spare(node.zone)
            new.machine = node.machine
            self.leave(node), node.terminate()
            sh(f"cp -a {node.data} {new.data} && sync -f {new.data} && rm -r {node.data}")
            new.start(), self.until_ready("P108", new)
            self.w.nodes = [*self.w.nodes, new]

    def restart_in_turn(self, node, rng):
        for it in rng.sample(self.w.nodes, len(self.w.nodes)):
            it.terminate(), it.start(), self.until_ready("P60", it)

    def one_down(self, node, rng):
        number, others = self.w.member(node)["id"], [it for it in self.w.nodes if it is not node]

        def is_down():
            return any(
                it["id"] == number and not it["live"]
                for it in (self.w.json("GET", "/status", node=rng.choice(others)) or {"nodes": []})["nodes"]
            )

        node.kill() if (is_killed := rng.random() < 0.5) else node.signal(signal.SIGSTOP)
        self.note(
            "P259", "a node is called down", is_down, 24
        )  # Three seconds, and eight times that on a crowded machine.
        if len(others) >= 3:
            self.goes_on("P61", rng)
        node.start() if is_killed else node.signal(signal.SIGCONT)

    def copies(self, node, rng):
        self.admin("P109", "copies", "--segment", rng.choice([2, 3]))

    def zone_of(self, node):
        return [it for it in self.w.nodes if it.zone == node.zone]

    def zone_lost(self, node, rng):
        [it.kill() for it in self.zone_of(node)], time.sleep(0.2), [shutil.rmtree(it.data) for it in self.zone_of(node)]
        if rng.random() < 0.6:
            self.goes_on("P156", rng)
        [it.start() for it in self.zone_of(node)]

    def zone_cut(self, node, rng):
        self.sides(self.zone_of(node), rng)

    def zone_power(self, node, rng):
        self.power(node, rng, self.zone_of(node))

    def rezone(self, node, rng):
        """Two nodes trade zones, in turn."""
        other = rng.choice([it for it in self.w.nodes if it.zone != node.zone])
        for it, zone in [(node, other.zone), (other, node.zone)]:
            it.zone = zone
            it.terminate(), it.start(), self.until_ready("P157", it)

    def survey(self):
        """Once all is at rest: which disks have each file. A chunk is told by its first bytes."""

        def look():
            places = {}
            for node in self.w.nodes:
                for path in (node.data / "files").iterdir():
                    with suppress(OSError), open(path, "rb") as file:
                        places.setdefault(path.name, {"is_chunk": file.read(4) == b"TSCH", "on": []})["on"].append(
                            [node.machine, node.zone]
                        )
            return places

        last, end = None, time.time() + 40
        while (now := look()) != last and time.time() < end:
            last, _ = now, time.sleep(5)
        self.note_members()
        self.w.record.add(
            "survey", files=now, is_at_rest=now == last, modes=[it.data.stat().st_mode for it in self.w.nodes]
        )
