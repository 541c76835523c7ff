#!/usr/bin/env python3
"""Draws plots.png from the figures in recorded.json. Needs matplotlib."""
import json
from pathlib import Path
from statistics import mean

from matplotlib import pyplot

here = Path(__file__).parent
recorded = json.loads((here / "recorded.json").read_text())
figure, panels = pyplot.subplot_mosaic([["first", "night"], ["peers", "peers"]], figsize=(11, 8), layout="constrained")
first, night, peers = panels.values()

for axes, (job, releases) in zip((first, night), recorded["seconds to publish"].items()):
    for offset, (release, graphs) in zip((-0.2, 0.2), releases.items()):
        places = [place + offset for place in range(len(graphs))]
        axes.bar(places, [mean(runs) for runs in graphs.values()], 0.4, label=release)
        for place, runs in zip(places, graphs.values()):
            axes.plot([place] * len(runs), runs, "k.")
    axes.set_xticks(range(len(graphs)), graphs)
    axes.set(title=f"{job}: a billion triples on 16 machines", ylabel="seconds to publish")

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
