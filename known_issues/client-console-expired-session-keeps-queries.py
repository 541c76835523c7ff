#!/usr/bin/env python3
"""When a token expires or is revoked, the console signs its holder out but keeps their queries, and shows them to the next person.

Promised (docs/guides/console.md): signing out leaves nothing in the browser.
The page that asks for a token looks signed out and has no "Sign out" button, so the curator cannot clear it either. A confined
reader who signs in there is shown the curator's update of a hidden graph. With CONTROL=1 the curator signs out in time.
Even then, the browser's Back button leads to the address of each term that was open before the last.

Cause: `askForToken` in crates/http/console/main.js removes only the token, and hides the one button that clears the rest.
"""

from console_rig import button, change, console, run_query, sign_in, text
from known_rig import CONTROL, ok, secured
from rig import check

cluster, token = secured(rules=["rdfs"])
ok(cluster, "dataset", "create", "public", "--graphs", "x:public")
change(cluster, "INSERT DATA { GRAPH <x:public> { :aspirin a :Drug } }")
page = console(cluster, "query")
sign_in(page, token("curator", "write", "--expires-in", "1h" if CONTROL else "30s"))
run_query(page, 'INSERT DATA { GRAPH <x:donors> { :donor17 :diagnosis "hepatitis" } }')
page.locator("#outcome").wait_for()
if CONTROL:
    button(page, "Sign out").click()
page.get_by_label("Token").wait_for(timeout=120_000)
if not CONTROL and button(page, "Sign out").is_visible():
    button(page, "Sign out").click()
    page.wait_for_timeout(1000)
sign_in(page, token("guest", "read", "--dataset", "public"))
page.get_by_role("link", name="Query", exact=True).click()
page.locator(".tabPanel.active .CodeMirror").first.wait_for()
page.wait_for_timeout(1000)
check("hepatitis" not in text(page), "the guest, who may read only the public dataset, is shown the donor's diagnosis")
