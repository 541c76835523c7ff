"""The code of docs/guides/python.md works."""

import re

from conftest import EXAMPLES


def test_the_guide_can_be_followed(url, tmp_path, monkeypatch):
    guide = (EXAMPLES.parent / "docs/guides/python.md").read_text()
    (tmp_path / "examples").symlink_to(EXAMPLES)
    monkeypatch.chdir(tmp_path)
    names = {}
    for block in re.findall(r"```python\n(.*?)```", guide, re.DOTALL):
        exec(block.replace("http://localhost:7400", url), names)
    assert [len(names[frame]) for frame in ("drugs", "violations", "samples")] == [2, 3, 2]
