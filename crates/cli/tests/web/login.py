"""Signs in to the console at an OpenID provider.

Usage: login.py CHROMIUM URL
"""

import sys

from playwright.sync_api import expect, sync_playwright

CHROMIUM, URL = sys.argv[1:]
PATIENCE_MS = 120_000

with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=CHROMIUM).new_page()
    page.set_default_timeout(PATIENCE_MS)
    expect.set_options(timeout=PATIENCE_MS)

    page.goto(URL + "?code=planted&state=planted")
    expect(page.get_by_role("alert")).to_contain_text("was not begun in this tab")

    page.goto(URL + "#graphs")
    page.get_by_role("button", name="your organisation's login").click()
    expect(page.get_by_role("link", name="x:lab/samples")).to_be_visible()
    assert page.url == URL + "#graphs", page.url

    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_role("button", name="your organisation's login")).to_be_visible()
