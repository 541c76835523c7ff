"""Looks at the archive's card over HTTPS, as an operator would.

Usage: archive.py CHROMIUM URL FOLDER. The cluster's archive is in FOLDER.
"""

import sys

from playwright.sync_api import expect, sync_playwright

CHROMIUM, URL, FOLDER = sys.argv[1:]

expect.set_options(timeout=120_000)
with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=CHROMIUM).new_page(ignore_https_errors=True)
    asked, errors = [], []
    page.on("request", lambda request: asked.append(request.url))
    page.on("pageerror", lambda error: errors.append(error))
    page.goto(URL + "#nodes")
    card = page.locator("section", has=page.get_by_role("heading", name="Archive", exact=True))
    expect(card).to_contain_text(FOLDER)
    version = page.request.post(URL + "sparql", form={"update": "INSERT DATA { <x:s> <x:p> 'kept' }"}).json()["version"]
    expect(card).to_contain_text(f"has version {version}")
    page.goto(URL + "#query=SELECT%20*%20%7B%3Cx:s%3E%20%3Cx:p%3E%20%3Fo%7D")
    expect(page.locator(".tabPanel.active .yasr_results")).to_contain_text("kept")
    assert not errors and all(it.startswith((URL, "data:")) for it in asked), (errors, asked)
