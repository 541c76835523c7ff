#!/usr/bin/env python3
"""A secret of one byte is accepted, so anybody can guess it and make tokens."""
from rig import *

check(tessera("token", "--secret-file", file("secret", "a"), "--role", "admin").returncode != 0, "a token was made from a secret of one byte")
