#!/usr/bin/env python3
"""Draws plots.png from the figures in recorded.json. Needs matplotlib."""
import json
from pathlib import Path

from matplotlib import pyplot

here = Path(__file__).parent
recorded = json.loads((here / "recorded.json").read_text())
layout = [["closure", "night"], ["balance", "scaling"], ["peers", "peers"]]
figure, panels = pyplot.subplot_mosaic(layout, figsize=(11, 11), layout="constrained")
closure, night, balance, scaling, peers = panels.values()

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

ratios = recorded["over the best peer"]
programs = sorted(ratios["one core"], key=ratios["one core"].get)
for cores, by_program in ratios.items():
    peers.plot(programs, [by_program[program] for program in programs], "o", label=cores)
peers.axhline(1, color="black", linewidth=0.8)
peers.set(title="Time over that of the best of Soufflé, FlowLog and Nemo", yscale="log")
peers.tick_params("x", rotation=90)

for axes in figure.axes:
    axes.legend()
    axes.grid(alpha=0.3)
figure.savefig(here / "plots.png", dpi=80)
