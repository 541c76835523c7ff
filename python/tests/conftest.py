import subprocess
import sysconfig
from collections.abc import Iterator
from pathlib import Path

import pytest

import tessera

EXAMPLES = Path(__file__).parents[2] / "examples"
RULES = ["owl-horst", str(EXAMPLES / "repurposing.n3")]
COMMAND = Path(sysconfig.get_path("scripts")) / "tessera"


@pytest.fixture
def url(tmp_path: Path) -> Iterator[str]:
    """That of an empty cluster, run by the wheel's own command."""
    # Below the ports that the system hands out, and those of the Rust tests.
    for port in range(7600, 7900, 10):
        arguments = ["up", "--nodes=1", "--workers=2", f"--port={port}", f"--data={tmp_path / str(port)}"]
        arguments += [f"--rules={name}" for name in RULES]
        with subprocess.Popen([COMMAND, *arguments], stderr=subprocess.PIPE, text=True) as up:
            try:
                assert up.stderr
                if any(line.startswith("ready") for line in up.stderr):
                    yield f"http://127.0.0.1:{port}"
                    return
            finally:
                up.terminate()
    pytest.fail("no cluster would start")


@pytest.fixture(params=["in this process", "on a cluster"])
def closure(request: pytest.FixtureRequest) -> tessera.Closure:
    """An empty one."""
    if request.param == "on a cluster":
        return tessera.connect(request.getfixturevalue("url"))
    return tessera.reason(rules=RULES, workers=2)
