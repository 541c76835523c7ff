#!/usr/bin/env python3
"""Two changes of rules are lost. Before that is noticed, an operator sets the first one's rules again. The restore then replaces them with the second one's.

Promised (docs/operations.md): rules that have been changed since the loss are the later, and stay. Meanwhile, give `restore` the rules with `--rules`.
Cause: catalog/src/changes.rs. The event of a change has only its number and the rules' id, so the same change on both sides is taken for one from before the fork.
"""
from rig import *

first, second = (file(f"{name}.n3", f"{{ ?s <x:p> ?o }} => {{ ?s <x:{name}> ?o }} .\n") for name in ("first", "second"))
c = Cluster(6, env={"TESSERA_WAIT_FOR_VOTERS": "3s"})
c.put("batch", "<x:a> <x:p> <x:b> .\n")
c.run()
members = lambda: {it["address"] for it in c.json("GET", "/status")["nodes"] if it["voter"]}
scene(voting := wait(lambda: len(it := members()) == 5 and it, 60), "there are not five voters")
voters = [node for node in range(6) if c.address(node) in voting]
[witness] = set(range(6)) - set(voters)
for node in voters:
    c.signal(node, signal.SIGSTOP)
for node in voters:
    shutil.copytree(c.disk(node), TMP / f"old-{node}")
for node in voters:
    c.signal(node, signal.SIGCONT)
for rules in first, second:
    scene(c.command("admin", "rules", rules).returncode == 0, "the rules were not changed")
scene(wait(lambda: b"second.n3" in (c.disk(witness) / "history").read_bytes(), 30), "the last node has not recorded the changes")

c.stop()
for node in voters:
    shutil.rmtree(c.disk(node))
    shutil.copytree(TMP / f"old-{node}", c.disk(node))
    c.start(node)
node = voters[0]
scene(c.command("admin", "rules", first, node=node).returncode == 0, "the rules were not set again")
c.start(witness)
scene(wait(lambda: b"a change of rules" in c.call("GET", "/status", node=node)[2], 60), "there is no alarm")
scene(tessera("salvage", *map(c.disk, range(6)), "--to", TMP / "salvaged").returncode == 0, "nothing was salvaged")
restored = c.command("restore", TMP / "salvaged", "--last-seen", 9, node=node)
scene(restored.returncode == 0, restored.stderr[-300:])
check(c.select("ASK { <x:a> <x:first> <x:b> }", node=node), "the restore has replaced the rules that were set last with those of an earlier, lost change")
