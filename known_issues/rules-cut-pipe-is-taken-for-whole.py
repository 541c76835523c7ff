#!/usr/bin/env python3
"""Rules from a pipe whose writer died after a whole rule are taken for all the rules.

Expected: the pipe must show that it is whole, as one of data or of shapes must.
Cause: `--rules` reads its file without that check.
"""

from rig import check, file, scene, tessera

data = file("data.nt", "<x:sample> <x:donor> <x:ann> .\n")
first = "{ ?sample <x:donor> ?donor } => { ?donor <x:gave> ?sample } .\n"
whole = tessera("reason", data, "--rules", "/dev/stdin", input=first + "# end\n")
scene(whole.returncode == 0, whole.stderr)
cut = tessera("reason", data, "--rules", "/dev/stdin", input=first)
check(cut.returncode != 0, "rules from a pipe without a last line `# end` gave a closure, and status 0")
