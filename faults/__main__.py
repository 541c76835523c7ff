"""Holds tessera to its promises while machines fail."""

import argparse
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from . import data, history, report, tally
from .progress import Progress, Unmet
from .runner import ROOT, judge, run
from .scenarios import PLANTED, SCENARIOS, SUITE
from .workload import Workload


def run_all(options, jobs):
    with ThreadPoolExecutor(options.jobs) as pool:
        return list(pool.map(lambda job: run(options.binary, options.out, *job), jobs))


def summed_up(outcomes):
    print(report.figures([event for outcome in outcomes for event in outcome.events]))
    return not any(outcome.violations for outcome in outcomes)


def suite(options):
    """every kind of fault once or twice, or the scenarios named"""
    return summed_up(run_all(options, [(name, options.seed) for name in options.scenarios or SUITE]))


def soak(options):
    """all scenarios again and again, with new seeds"""
    end, outcomes = time.monotonic() + 60 * options.minutes, []
    while time.monotonic() < end:
        outcomes += run_all(options, [(name, random.randrange(10**6)) for name in reversed(SCENARIOS)])
    return summed_up(outcomes)


def promises(options):
    """the scenarios that the list in PROMISES.md needs, and then a verdict on each promise"""
    listed = tally.promises()
    names = tally.scenarios(listed)
    outcomes = run_all(options, [(name, options.seed) for name in names])
    all_kept = summed_up(outcomes)
    print(tally.verdicts(listed, dict(zip(names, outcomes))))
    return all_kept


def planted(options):
    """switch on each planted bug, and fail unless it is caught; needs a build with --features planted-bugs"""
    bugs = options.bugs or list(PLANTED)
    outcomes = run_all(options, [(PLANTED[bug][0], options.seed, bug) for bug in bugs])
    caught = [
        any(found.promise in PLANTED[bug][1] for found in outcome.violations) for bug, outcome in zip(bugs, outcomes)
    ]
    for bug, is_caught in zip(bugs, caught):
        print("caught" if is_caught else "MISSED", bug)
    return all(caught)


def load(options):
    """be the clients of a new cluster whose faults come from elsewhere, until SIGINT or SIGTERM; then demand recovery"""
    record, token = history.History(options.out), os.environ["TESSERA_TOKEN"]
    progress = Progress(record, token)
    workload = Workload(options.binary, record, token, options.nodes, options.seed, options.pace, options.triples)
    endings = {signal.SIGINT, signal.SIGTERM}
    signal.pthread_sigmask(signal.SIG_BLOCK, endings)
    with suppress(Unmet):
        progress.save(options.nodes, "schema", data.SCHEMA)
        workload.start()
        workload.pester()
        if options.secret_file:
            workload.inquire(options.secret_file)
        signal.sigwait(endings)
        workload.stop()
        progress.conclude(options.nodes)
    progress.read_records(options.nodes)
    print(f"now: python3 -m faults recheck {options.out}")
    return all(event["met"] for event in record.events if event["kind"] == "demand")


def recheck(options):
    """check a history that was kept"""
    events = history.load(options.folder)
    found = judge(events, options.binary, options.folder, options.jobs)
    print(report.figures(events), report.violations(found) if found else "every promise was kept", sep="\n")
    return not found


def main():
    parser = argparse.ArgumentParser(prog="python3 -m faults", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(action):
        sub = commands.add_parser(action.__name__, help=action.__doc__)
        sub.set_defaults(action=action)
        sub.add_argument("--binary", type=lambda path: Path(path).resolve(), default=ROOT / "target/release/tessera")
        sub.add_argument("--out", type=lambda path: Path(path).resolve(), default=ROOT / "target/faults")
        sub.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4), help="how many to run at once")
        sub.add_argument("--seed", type=int, default=1)
        return sub

    command(suite).add_argument("scenarios", nargs="*", help=", ".join(SCENARIOS))
    command(soak).add_argument("--minutes", type=float, default=60)
    command(promises)
    command(planted).add_argument("bugs", nargs="*", help=", ".join(PLANTED))
    loading = command(load)
    loading.add_argument("nodes", nargs="+", metavar="HOST:PORT")
    loading.add_argument("--pace", type=float, default=4, help="stretches the pauses between uploads")
    loading.add_argument("--triples", type=int, default=4000, help="the size of the generated graph")
    loading.add_argument("--secret-file", help="the cluster's secret; adds clients that try roles and ask for proofs")
    command(recheck).add_argument("folder", type=Path)
    options = parser.parse_args()
    sys.exit(0 if options.action(options) else 1)


main()
