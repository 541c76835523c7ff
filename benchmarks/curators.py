#!/usr/bin/env python3
"""Clients that each send one update after another. Prints how long it takes until a query sees an update."""

import argparse
import json
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor


def post(url, kind, text):
    headers = {"Content-Type": f"application/sparql-{kind}", "Accept": "application/sparql-results+json"}
    with urllib.request.urlopen(urllib.request.Request(f"{url}/sparql", text.encode(), headers)) as answer:
        return json.load(answer)


def curate(url, until):
    """Adds a triple and deletes it again, in turn. Returns the seconds that each update took."""
    triple, seconds = f"<urn:uuid:{uuid.uuid4()}> a <urn:curators:Note>", []
    while time.monotonic() < until:
        adds, started = len(seconds) % 2 == 0, time.monotonic()
        post(url, "update", f"{'INSERT' if adds else 'DELETE'} DATA {{ {triple} }}")
        if post(url, "query", f"ASK {{ {triple} }}")["boolean"] != adds:
            raise SystemExit(f"an update of {triple} was answered, but is not visible")
        seconds.append(time.monotonic() - started)
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs="+", metavar="URL")
    parser.add_argument("--clients", type=int, default=50)
    parser.add_argument("--seconds", type=float, default=30)
    args = parser.parse_args()
    until = time.monotonic() + args.seconds
    with ThreadPoolExecutor(args.clients) as pool:
        each = pool.map(lambda client: curate(args.urls[client % len(args.urls)], until), range(args.clients))
        seconds = sorted(took for its in each for took in its)
    median, p99 = (seconds[int(part * len(seconds))] for part in (0.5, 0.99))
    print(f"{len(seconds)} updates: median {median:.2f} s, p99 {p99:.2f} s, the slowest {seconds[-1]:.2f} s")


if __name__ == "__main__":
    main()
