#!/usr/bin/env python3
"""A PUT with Content-Range is saved as if it were the whole. RFC 9110 (14.5) asks for a 400."""
from rig import *

part = "<x:a> <x:p> <x:b> .\n"
status = Cluster(1).call("PUT", "/store?graph=x:g", part, headers={"Content-Range": f"bytes 0-{len(part) - 1}/1000"})[0]
check(status >= 400, f"the first {len(part)} of 1,000 bytes replaced the graph, with status {status}")
