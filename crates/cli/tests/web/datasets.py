"""Uses the console with tokens that are confined to the dataset public, and to the datasets lab and public.

Usage: datasets.py CHROMIUM URL TOKEN_OF_ONE TOKEN_OF_TWO
"""

import sys

from playwright.sync_api import expect, sync_playwright

CHROMIUM, URL, TOKEN_OF_ONE, TOKEN_OF_TWO = sys.argv[1:]
PATIENCE_MS = 120_000


def sign_in(browser, token, refused):
    page = browser.new_page()
    page.set_default_timeout(PATIENCE_MS)
    page.on("response", lambda response: response.status == 403 and refused.append(response.url))
    page.goto(URL)
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()
    return page


with sync_playwright() as playwright:
    browser, refused = playwright.chromium.launch(executable_path=CHROMIUM), []
    expect.set_options(timeout=PATIENCE_MS)

    page = sign_in(browser, TOKEN_OF_ONE, refused)
    expect(page.get_by_label("Dataset")).to_have_value("public")
    expect(page.get_by_role("link", name="Nodes")).to_be_hidden()
    for place, text in [
        ("browse", "x:note"),
        ("graphs", "x:public"),
        ("versions", "owl-horst"),
        ("changes/2", "x:note"),
        ("term/x%3Adonor", "for all"),
    ]:
        page.goto(f"{URL}#{place}")
        expect(page.locator("main")).to_contain_text(text)
        expect(page.locator("main")).not_to_contain_text("secret")

    page = sign_in(browser, TOKEN_OF_TWO, refused)
    page.goto(URL + "#term/x%3Adonor")
    page.get_by_role("button", name="edit", exact=True).click()
    page.get_by_label("New value").fill("corrected")
    page.get_by_role("button", name="Correct").click()
    expect(page.locator(".facts")).to_contain_text("corrected")
    page.get_by_label("Dataset").select_option("public")
    expect(page.locator(".facts")).to_contain_text("for all")
    assert not refused, refused
