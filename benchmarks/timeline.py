"""Shows where the time of a trial has gone. Give it the --logs of all machines, the first machine's first.

For each phase it prints when half of the machines, nine in ten and the last had finished, what they did until then, and
how the last ones differed. In a run all wait for each other in every round, so there a machine's time is how long it
was busy, and the quantiles of the rounds are added up. A machine can be last in one exchange of a round and wait in the
next, so the phase is longer than the last machine's time.
"""

import argparse
import json
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import median
from typing import Any

Record = dict[str, Any]
TICKS = ("user", "system", "waiting", "idle", "stolen")
PROCESSES = ("reasoner", "node", "clients")
# A round with less work than this share of the run's is thin.
THIN_SHARE = 0.005


def records(path: Path) -> Iterator[Record]:
    return (json.loads(line) for line in path.read_text().splitlines() if line.startswith("{") and line.endswith("}"))


def quantiles(values: list[float]) -> list[float]:
    """The half, nine in ten, and the last."""
    ordered = sorted(values)
    return [ordered[max(0, round(share * len(ordered)) - 1)] for share in (0.5, 0.9, 1)]


class Machine:
    def __init__(self, logs: Path) -> None:
        self.name, self.samples = logs.name, list(records(logs / "usage.jsonl"))
        self.times = [sample["time"] for sample in self.samples]
        self.steps = defaultdict[str, Record](dict)
        for record in records(logs / "steps.jsonl"):
            self.steps[record["step"]] |= record
        lines = [
            {**line["fields"], "target": line["target"], "saved": datetime.fromisoformat(line["timestamp"]).timestamp()}
            for line in records(logs / "node.log")
        ]
        self.rounds = [it for it in lines if it["target"] == "tessera::rounds"]
        self.comparing = [it for it in lines if it.get("message") == "a step of a comparison"]

    def counter(self, name: str, time: float) -> float:
        after = min(max(1, bisect(self.times, time)), len(self.times) - 1)
        share = min(1, max(0, (time - self.times[after - 1]) / (self.times[after] - self.times[after - 1])))
        earlier, later = (float(sample.get(name, 0)) for sample in self.samples[after - 1 : after + 1])
        return earlier + share * (later - earlier)

    def used(self, spans: list[tuple[float, float]]) -> dict[str, float]:
        names = (*TICKS, *PROCESSES, "sent_kib", "read_mib", "written_mib")
        return {
            name: sum(self.counter(name, end) - self.counter(name, start) for start, end in spans) for name in names
        }


@dataclass
class Phase:
    name: str
    seconds: float
    finished: list[float]
    spans: list[tuple[float, float]]
    """In which the machines' use is measured."""
    last: str

    def row(self, machines: list[Machine]) -> str:
        each = [machine.used(self.spans) for machine in machines]
        used = {name: sum(one[name] for one in each) for name in each[0]}
        ticks = sum(used[name] for name in TICKS) or 1
        rest = max(0, used["user"] + used["system"] - sum(used[name] for name in PROCESSES))
        shares = [*(used[name] for name in PROCESSES), rest, used["stolen"], used["waiting"], used["idle"]]
        moved = [used["sent_kib"] / 1024, used["read_mib"], used["written_mib"]]
        cells = [self.name, f"{self.seconds:.0f}", "; ".join(f"{it:.0f}" for it in self.finished)]
        cells += [f"{100 * share / ticks:.0f}" for share in shares]
        return row(*cells, "; ".join(f"{it / len(machines):,.0f}" for it in moved), self.last)


def row(*cells: str) -> str:
    return f"| {' | '.join(cells)} |"


def each_by_itself(name: str, machines: list[Machine], start: float, ends: list[float]) -> Phase:
    finished = quantiles([max(0, end - start) for end in ends])
    used = [machine.used([(start, end)]) for machine, end in zip(machines, ends, strict=True)]
    last = ends.index(max(ends))
    cpu = [one["user"] + one["system"] for one in used]
    stolen = used[last]["stolen"] / (sum(used[last][name] for name in TICKS) or 1)
    why = f"{machines[last].name}: {cpu[last] / (median(cpu) or 1):.1f} times the CPU, {stolen:.0%} stolen"
    return Phase(name, finished[-1], finished, [(start, start + finished[1])], why)


def phases_of_upload(machines: list[Machine], start: float, sent: list[float]) -> list[Phase]:
    """The sender that waits for a release's comparison has staged its own files by the time that begins."""
    steps = (it for machine in machines for it in machine.comparing if start <= it["saved"] <= max(sent))
    phases = []
    for step in sorted(steps, key=lambda it: it["saved"]):
        finished = [it / 1000 for it in (step["median_ms"], step.get("most_ms", step["ms"]), step["ms"])]
        began = step["saved"] - finished[2]
        phases.append(Phase(step["step"], finished[2], finished, [(began, began + finished[1])], step["last"]))
    if not phases:
        return [each_by_itself("upload", machines, start, sent)]
    staged, compared = phases[0].spans[0][0], phases[-1].spans[0][0] + phases[-1].seconds
    saving = Phase("saving", max(sent) - compared, [], [(compared, max(sent))], "")
    return [each_by_itself("staging", machines, start, [min(it, staged) for it in sent]), *phases, saving]


def in_step(name: str, rounds: list[dict[str, Record]]) -> Phase:
    finished, spans, tails = [0.0] * 3, [], Counter[str]()
    last_work = last_busy = typical_work = typical_busy = 0.0
    for members in rounds:
        half, most, all_ = quantiles([it["busy_seconds"] for it in members.values()])
        finished = [finished[0] + half, finished[1] + most, finished[2] + all_]
        end = min(it["saved"] - it["save_seconds"] for it in members.values())
        spans.append((end - median(it["seconds"] + it["held_seconds"] for it in members.values()), end))
        last = max(members, key=lambda member: members[member]["busy_seconds"])
        tails[last] += round(1000 * (all_ - most))
        last_work, last_busy = last_work + members[last]["work"], last_busy + all_
        typical_work, typical_busy = typical_work + median(it["work"] for it in members.values()), typical_busy + half
    work = last_work / (typical_work or 1)
    who = ", ".join(f"{member} {tail / (tails.total() or 1):.0%}" for member, tail in tails.most_common(2))
    why = f"{work:.1f} times the work, at {work * typical_busy / (last_busy or 1):.2f} of the speed; {who}"
    exchanges = sum(max(it["exchanges"] for it in members.values()) for members in rounds)
    seconds = sum(end - start for start, end in spans)
    return Phase(f"{name}: {len(rounds)} rounds, {exchanges} exchanges", seconds, finished, spans, why)


def phases_of_run(machines: list[Machine], start: float, end: float) -> list[Phase]:
    rounds = defaultdict[int, dict[str, Record]](dict)
    for machine in machines:
        for record in (it for it in machine.rounds if start <= it["saved"] <= end):
            rounds[record["round"]][machine.name] = record
    all_work = sum(it["work"] for members in rounds.values() for it in members.values())
    kinds = defaultdict[str, list[dict[str, Record]]](list)
    for _, members in sorted(rounds.items()):
        work, retired, loading, seconds = (
            sum(it[name] for it in members.values()) for name in ("work", "retired", "load_seconds", "seconds")
        )
        size = "thin" if work < THIN_SHARE * all_work else "heavy"
        kinds["loading" if loading > seconds / 4 else f"{'deleting' if retired else 'adding'}, {size}"].append(members)
    return [in_step(name, rounds) for name, rounds in kinds.items()]


def show(step: str, machines: list[Machine]) -> None:
    steps = [machine.steps[step] for machine in machines]
    start, sent = min(it["first_byte"] for it in steps), max(it["sent"] for it in steps)
    visible = steps[0]["began"] + steps[0]["seconds"]
    phases = phases_of_upload(machines, start, [it["sent"] for it in steps])
    phases += phases_of_run(machines, sent, visible)
    rest = visible - start - sum(phase.seconds for phase in phases)
    print(f"\nNight {step}: visible after {visible - start:.0f} s, of which {rest:.0f} s are in no phase below.\n")
    phases.append(each_by_itself("afterwards", machines, visible, [it["rested"] for it in steps]))
    head = ["phase", "s", "half; 90%; last", *(f"{name} %" for name in (*PROCESSES, "other", "stolen", "disk", "idle"))]
    print(row(*head, "MiB sent; read; written", "the last"), row("---", *["--:"] * len(head), "---"), sep="\n")
    for phase in phases:
        print(phase.row(machines))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("logs", nargs="+", type=Path)
    machines = [Machine(logs) for logs in parser.parse_args().logs]
    for step in list(machines[0].steps):
        if all("rested" in machine.steps[step] for machine in machines):
            show(step, machines)


if __name__ == "__main__":
    main()
