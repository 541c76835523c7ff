#!/usr/bin/env python3
"""Draws plots.png from the figures in recorded.json. Needs matplotlib."""
import json
from pathlib import Path

from matplotlib import pyplot

here = Path(__file__).parent
recorded = json.loads((here / "recorded.json").read_text())
figure, ((closure, night), (balance, scaling)) = pyplot.subplots(2, 2, figsize=(11, 7), layout="constrained")

for axes, (job, runs) in zip((closure, night), recorded["rounds"].items()):
    for name, seconds in runs.items():
        axes.plot(seconds, marker=".", label=name)
    axes.set(title=f"Time by round: {job}", xlabel="round", ylabel="seconds", yscale="log")

for name, work in recorded["work"].items():
    balance.plot([share * len(work) / sum(work) for share in work], label=name)
balance.set(title="Balance: 3 billion triples on 200 workers", xlabel="workers, busiest first", ylabel="work over the mean", ylim=(0, 1.5))

for job, seconds in recorded["seconds to publish"].items():
    scaling.plot([int(machines) for machines in seconds], list(seconds.values()), marker="o", label=job)
scaling.set(title="Scaling at 60M triples a machine", xlabel="machines", ylabel="seconds to publish", ylim=(0, 90))

for axes in figure.axes:
    axes.legend()
    axes.grid(alpha=0.3)
figure.savefig(here / "plots.png", dpi=80)
