"""What a person reads: the promises broken, and the figures of one or many histories."""

import json
import statistics
from collections import Counter, defaultdict

from .check import STATUSES


def violations(found):
    """The first three of each promise, with their evidence."""
    lines, counts = [], Counter()
    for violation in found:
        counts[violation.promise] += 1
        if counts[violation.promise] <= 3:
            lines.append(f"  BROKEN {violation.promise}: {violation.what}")
            lines += [f"      {json.dumps(event)[:500]}" for event in violation.events[:4]]
    return "\n".join(lines + [f"  in all: {dict(counts)}"])


def figures(events):
    def listed(counts):
        if not counts:
            return "0"
        return (
            f"{sum(counts.values())} (" + ", ".join(f"{name} {count}" for name, count in sorted(counts.items())) + ")"
        )

    requests = [event for event in events if event["kind"] in STATUSES]
    outcomes = Counter("unanswered" if event["status"] is None else str(event["status"]) for event in requests)
    lines = [
        "faults: " + listed(Counter(event["fault"] for event in events if event["kind"] == "fault")),
        "operations: " + listed(Counter(event["kind"] for event in requests)),
        "commands: " + listed(Counter(f"{e['words'][0]} with {e['code']}" for e in events if e["kind"] == "command")),
        "looks at all graphs: " + listed(Counter(str(e["status"]) for e in events if e["kind"] == "look")),
        "answers: " + listed(outcomes),
        f"compared with the reference: {sum('digest' in event for event in requests)}",
        "nodes that ended unkilled: " + listed(Counter(e["last_words"] for e in events if e["kind"] == "exit")),
    ]
    timings = defaultdict(list)
    for event in events:
        if event["kind"] == "timing":
            timings[event["what"]].append(event["end"] - event["start"])
    for what, seconds in sorted(timings.items()):
        lines.append(
            f"time to {what}: median {statistics.median(seconds):.1f} s, most {max(seconds):.1f} s, of {len(seconds)}"
        )
    return "\n".join(lines + [f"longest waits: {', '.join(longest_waits(events))}"])


def longest_waits(events):
    """The faults after which a demand took longest to be met."""
    longest, fault = Counter(), "none"
    for event in events:
        fault = event.get("fault", fault)
        if event["kind"] == "demand":
            longest[fault] = max(longest[fault], event["end"] - event["start"])
    return [f"{fault} {seconds:.0f} s" for fault, seconds in longest.most_common(6)]
