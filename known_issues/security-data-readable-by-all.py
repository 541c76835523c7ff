#!/usr/bin/env python3
"""With the usual umask, every user of the machine can read a node's data directory."""
from rig import *

os.umask(0o022)
mode = Cluster(1).disk(0).stat().st_mode & 0o777
check(mode & 0o007 == 0, f"the data directory has the mode {mode:o}")
