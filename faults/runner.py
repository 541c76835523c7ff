"""Runs scenarios, each in namespaces of its own: they share no port or mount, and no process outlives its scenario."""

import json
import os
import shutil
import subprocess
import sys
import threading
import time
import traceback
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from . import check, history, report
from .consortium import check as consortium
from .nights import check as nights
from .progress import Unmet
from .scenarios import SCENARIOS
from .trial import Trial

ROOT = Path(__file__).resolve().parent.parent


@dataclass
class Outcome:
    events: list
    violations: list


def judge(events, binary, folder, processes):
    if consortium.is_of_consortium(events):
        return consortium.check(events, folder)
    if nights.is_of_nights(events):
        return nights.check(events, folder)
    return check.check(events, check.by_reference(binary, folder, processes))


def play(binary, folder, name, seed):
    """The part inside the namespaces. It leaves a history and its violations in the folder."""
    scenario, record = SCENARIOS[name], history.History(folder)
    pace = max(1, len(scenario.faults) / 8)
    trial = Trial(binary, record, seed, scenario.nodes, scenario.false_clocks, pace, scenario.triples, scenario.zones)

    def client_broke(failure):
        error = "".join(traceback.format_exception(failure.exc_value))
        record.add("demand", promise="the test itself", what="the clients run", met=False, error=error)

    threading.excepthook = client_broke
    with suppress(Unmet):
        scenario.beginning(trial)
        if scenario.load:
            trial.workload.start()
        if scenario.inquiries:
            trial.workload.inquire(trial.cluster.secret)
        if scenario.look_ups:
            trial.workload.pester()
        if scenario.updates:
            trial.workload.edit()
        if scenario.graph_store:
            trial.workload.store()
        for fault in trial.rng.sample(scenario.faults, len(scenario.faults)):
            fault(trial)
        scenario.ending(trial)
    trial.workload.stop()
    if trial.nights:
        trial.nights.stop()
    with suppress(Unmet):
        trial.read_records()
    trial.cluster.keep_disks()
    found = judge(record.events, binary, folder, processes=3)
    (folder / "violations.json").write_text(json.dumps([asdict(violation) for violation in found]))


def run(binary, out, name, seed, bug=None):
    """Keeps the history, the logs and the disks only if a promise was broken and no planted bug explains it."""
    folder = out / f"{bug or name}-{seed}"
    shutil.rmtree(folder, ignore_errors=True)
    user = [] if os.geteuid() == 0 else ["--map-root-user"]
    command = [
        "setpriv",
        "--pdeathsig",
        "KILL",
        "unshare",
        *user,
        "--net",
        "--mount",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        sys.executable,
        "-c",
        "from faults.runner import *; play(sys.argv[1], Path(sys.argv[2]), sys.argv[3], int(sys.argv[4]))",
        binary,
        folder,
        name,
        str(seed),
    ]
    began = time.monotonic()
    if subprocess.run(command, cwd=ROOT, env=os.environ | ({"TESSERA_PLANTED_BUG": bug} if bug else {})).returncode:
        found = [check.Violation("the test itself", "it broke off", [])]
    else:
        found = [check.Violation(**violation) for violation in json.loads((folder / "violations.json").read_text())]
    outcome = Outcome(history.load(folder), found)
    title = f"{name}{f' with {bug}' if bug else ''}, seed {seed}, {time.monotonic() - began:.0f} s"
    if found:
        again = f"\n  again: python3 -m faults suite {name} --seed {seed}" * (not bug)
        print(f"FAILED {title}\n{report.violations(found)}\n  kept: {folder}{again}", flush=True)
    else:
        print(f"ok     {title}", flush=True)
        shutil.rmtree(folder)
    return outcome
