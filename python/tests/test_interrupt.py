"""Ctrl-C stops work that would otherwise take hours."""

import os
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

import tessera


def interrupt(work: Callable[[], object]) -> None:
    """Sends the signal once the work has taken a second of CPU time, and waits until its thread has ended."""
    start, ended = time.process_time(), threading.Event()

    def press_ctrl_c() -> None:
        while not ended.wait(0.01):
            if time.process_time() > start + 1 and is_working():
                return os.kill(os.getpid(), signal.SIGINT)

    # A process that a script has started in the background ignores the signal.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=press_ctrl_c).start()
    try:
        with pytest.raises(KeyboardInterrupt):
            work()
    finally:
        ended.set()
    deadline = time.monotonic() + 120
    while is_working():
        assert time.monotonic() < deadline, "the work goes on"
        time.sleep(0.01)


def is_working() -> bool:
    try:
        return any(name.read_text() == "tessera\n" for name in Path("/proc/self/task").glob("*/comm"))
    except OSError:  # A thread has just ended.
        return True


def write(path: Path, text: str) -> Path:
    path.write_text(text)
    return path


NEVER = ". ?a <e:name> ?n . ?b <e:code> ?c . ?n <http://www.w3.org/2000/10/swap/string#contains> ?c"


# The second tests every pair and derives nothing, so its workers have no cause to talk to each other.
@pytest.mark.parametrize("test, pairs", [("", 1), (NEVER, 0)])
def test_reasoning_stops_and_leaves_the_closure_as_it_was(tmp_path: Path, test: str, pairs: int) -> None:
    rules = write(tmp_path / "pairs.n3", f"{{ ?a <e:p> ?x . ?b <e:p> ?x {test} }} => {{ ?a <e:near> ?b }} .")
    closure = tessera.reason(write(tmp_path / "a.nt", "<e:a> <e:p> <e:x> .\n"), rules, workers=2)
    lines = '<e:{0}> <e:p> <e:y> .\n<e:{0}> <e:name> "n{0}" .\n<e:{0}> <e:code> "c{0}" .\n'
    many = write(tmp_path / "many.nt", "".join(map(lines.format, range(60_000))))
    interrupt(lambda: closure.extend(many))
    assert len(closure) == 1 + pairs
    closure.extend(write(tmp_path / "b.nt", "<e:b> <e:p> <e:x> .\n"))
    assert len(closure) == 2 + 4 * pairs


def test_queries_and_exports_stop(tmp_path: Path) -> None:
    links = "".join(f"<e:0> <http://www.w3.org/2002/07/owl#sameAs> <e:{number}> .\n" for number in range(200_000))
    closure = tessera.reason(write(tmp_path / "clique.nt", links), "equality", workers=2)
    interrupt(lambda: closure.query("ASK { ?a ?p ?b FILTER (CONCAT(STR(?a), STR(?b)) = 'never') }"))
    interrupt(lambda: closure.export(tmp_path / "closure.nt.gz"))
    assert os.listdir(tmp_path) == ["clique.nt"]
