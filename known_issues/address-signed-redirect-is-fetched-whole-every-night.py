#!/usr/bin/env python3
"""An unchanged file is downloaded whole every night if its address redirects to a signed one, as GitHub's releases and many data portals do.

Promised: the command "next time fetches only those that have changed" (loading.md). 0.6 fetches it once.
Cause: cli/remote/web.rs, `state_of`, has the whole final URL, with the signature in its query, which is new each time. So the 304 is taken for another file's.
CONTROL=1 keeps the signature.
"""

from connectors_rig import CONTROL, mapped, mapping, serve
from rig import check, scene

asked, sent, close = [], [], {"Connection": "close"}


def answer(request):
    asked.append(request.path)
    if request.path == "/t.csv":
        return 302, {**close, "Location": f"/blobs/t.csv?signature={0 if CONTROL else len(asked)}"}, b""
    if request.headers.get("If-None-Match") == '"a"':
        return 304, {**close, "ETag": '"a"'}, b""
    sent.append(request.path)
    return 200, {**close, "ETag": '"a"'}, b"id,note\n1,a\n"


rules = mapping(serve(answer) + "/t.csv", "note")
scene(all(mapped(rules)[1] for _ in range(3)), "it was not mapped")
check(len(sent) == 1, f"an unchanged file was sent {len(sent)} times in 3 nights")
