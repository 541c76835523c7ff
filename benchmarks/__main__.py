"""Times tessera, and other Datalog engines, on the same workloads. See benchmarks/README.md."""
import argparse
import json
import os
import shutil
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .engines import PEERS, Tessera
from .folder import DEFAULT_SEED, Folder, make
from .measure import Failed, Limits
from .workloads import WORKLOADS

COLUMNS = "{:20} {:18} {:>8} {:>8} {:>8} {:>7} {:>11}  {}"


def arguments():
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks", description=__doc__)
    add = parser.add_argument
    add("workloads", nargs="*", default=list(WORKLOADS), help=f"folders, or any of {', '.join(WORKLOADS)} (default: all)")
    add("--binary", action="append", default=[], help="a tessera binary; may be repeated")
    add("--peers", default=",".join(PEERS), help="which of %(default)s to run, or none (default: those on the PATH)")
    add("--workers", type=int, default=1, help="how many cores each engine gets (default: 1)")
    add("--timeout", type=float, default=120, metavar="SECONDS", help="for one run (default: 120)")
    add("--memory", type=float, default=16, metavar="GIB", help="for one run (default: 16)")
    add("--repeats", type=int, default=1, help="report the fastest of this many runs (default: 1)")
    add("--closure-memory", action="store_true", help="also compare tessera's memory with that of loading the closure")
    add("--seed", type=int, default=DEFAULT_SEED)
    add("--dir", type=Path, default=Path("target/benchmarks"), help="for data and compiled programs (default: %(default)s)")
    add("--json", type=Path, metavar="FILE", help="append each result to this file, as a line of JSON")
    return parser.parse_args()


def open_workload(name, options):
    if name not in WORKLOADS:
        for path in Path(name), options.dir / name:
            if path.is_dir():
                return Folder(path)
        sys.exit(f"{name} is neither a workload nor a folder")
    path = options.dir / (name if options.seed == DEFAULT_SEED else f"{name}-seed-{options.seed}")
    if not (path / "workload.json").exists():
        # In another process, because Linux counts this one's memory in the peak of whatever it starts later.
        with ProcessPoolExecutor(1) as process:
            process.submit(make, name, options.seed, path).result()
    return Folder(path)


def find_peers(options):
    cache = options.dir.resolve() / "programs"
    cache.mkdir(parents=True, exist_ok=True)
    wanted = [PEERS[name] + (name,) for name in options.peers.split(",") if name != "none"]
    return {name: kind(binary, cache) for kind, program, name in wanted if (binary := shutil.which(program))}


def time_engine(engine, folder, options):
    limits = Limits(options.workers, options.timeout, int(options.memory * 2**30))
    try:
        results = [engine.run(folder, limits) for _ in range(options.repeats)]
        run = min((result.run for result in results), key=lambda run: run.seconds)
        figures = {
            "seconds": run.seconds,
            "loading_seconds": min(result.loading_seconds for result in results),
            "cpu_seconds": run.cpu_seconds,
            "peak_bytes": run.peak_bytes,
            "counts": sorted({result.count for result in results}),
        }
        if options.closure_memory and isinstance(engine, Tessera):
            figures["closure_peak_bytes"] = engine.closure_peak_bytes(folder, limits)
        return figures
    except Failed as failure:
        return {"failure": str(failure)}


def table_row(row):
    if "failure" in row:
        return COLUMNS.format(row["workload"], row["engine"], *"-" * 5, row["failure"])
    notes = [f"WRONG: counted {row['counts']}, expected {row['expected']}"] if row["counts"] != [row["expected"]] else []
    if "closure_peak_bytes" in row:
        notes.append(f"{row['peak_bytes'] / row['closure_peak_bytes']:.1f} times the closure's {row['closure_peak_bytes'] >> 20} MiB")
    times = (f"{row[key]:.2f}" for key in ("seconds", "loading_seconds", "cpu_seconds"))
    return COLUMNS.format(row["workload"], row["engine"], *times, row["peak_bytes"] >> 20, row["counts"][0], "; ".join(notes))


def main():
    options = arguments()
    tesseras = {f"tessera-{n}" if n > 1 else "tessera": Tessera(path) for n, path in enumerate(options.binary, 1)}
    peers, passed = find_peers(options), True
    print(COLUMNS.format("workload", "engine", "seconds", "loading", "CPU", "MiB", "count", ""))
    for workload in options.workloads:
        folder = open_workload(workload, options)
        expected = folder.count  # Without a recorded count, the engines must agree with the first.
        for name, engine in (tesseras | peers if folder.rules else tesseras).items():
            row = {"workload": folder.path.name, "engine": name, "workers": options.workers}
            row |= time_engine(engine, folder, options)
            if "counts" in row:
                expected = expected or row["counts"][0]
            row |= {"expected": expected, "load_average": os.getloadavg()[0]}
            excused = name in peers and (folder.count is not None or "failure" in row)
            passed &= excused or row.get("counts") == [expected]
            print(table_row(row), flush=True)
            if options.json:
                with open(options.json, "a") as lines:
                    print(json.dumps(row), file=lines)
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
