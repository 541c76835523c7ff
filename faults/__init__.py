"""Holds tessera to its promises while machines fail. See README.md."""
