#!/usr/bin/env python3
"""The console saves "2O21" as an xsd:gYear without a word, where it refuses such a number or date.

Expected: a correction has a value. This one drops out of every comparison of years.
With CONTROL=1 the value is an integer.

Cause: `retyped` in crates/http/console/edit.js tests `literal = 0`, which is an error for valid years too.
"""

from console_rig import button, change, console, correct, save, term, values
from known_rig import CONTROL
from rig import Cluster, check

cluster = Cluster(1)
change(cluster, f'INSERT DATA {{ :donor :born "2020"^^xsd:{"integer" if CONTROL else "gYear"} }}')
page = console(cluster, term("donor"))
correct(page, "2020", "2O21")
if button(page, "Save").is_visible():
    save(page)
check(values(cluster, ":donor :born ?it") == ["2020"], 'the year "2O21" was saved')
