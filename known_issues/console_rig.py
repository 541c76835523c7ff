"""What the reproductions in a browser share. They need `chromium`, and Playwright."""

import atexit
import json
import shutil
import urllib.error
import urllib.parse
import urllib.request

from playwright.sync_api import sync_playwright
from rig import scene, wait

PREFIXES = """PREFIX : <http://example.org/> PREFIX owl: <http://www.w3.org/2002/07/owl#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> PREFIX sh: <http://www.w3.org/ns/shacl#>
"""


def change(cluster, update, **parameters):
    status, _, body = cluster.update(PREFIXES + update, **parameters)
    scene(status == 200, f"an update gave {status} {body[:200]}")
    return json.loads(body)


def values(cluster, pattern, **parameters):
    """What `?it` is in each solution."""
    return sorted(row["it"] for row in cluster.select(PREFIXES + f"SELECT ?it {{ {pattern} }}", **parameters))


def browser(**options):
    playwright = sync_playwright().start()
    atexit.register(playwright.stop)
    page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_context(**options).new_page()
    page.set_default_timeout(30_000)
    return page


def console(cluster, address="", token=None):
    page = browser()
    page.goto(f"{cluster.url()}/#{address}")
    if token:
        sign_in(page, token)
    return page


def term(name):
    return "term/" + urllib.parse.quote("http://example.org/" + name, safe="")


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    button(page, "Sign in").click()
    page.locator("#health").get_by_text("version").wait_for()


def button(within, name):
    return within.get_by_role("button", name=name, exact=True)


def text(page, selector="body"):
    return " ".join(
        page.locator(selector)
        .evaluate_all("all => all.filter((it) => it.checkVisibility()).map((it) => it.innerText).join(' ')")
        .split()
    )


def until(page, condition, seconds=20):
    return wait(lambda: page.wait_for_timeout(100) or condition(), seconds, 0)


def correct(page, old, new):
    """Presses "edit" beside the value `old`, types `new`, presses "Correct", and waits for a preview, an outcome or a refusal."""
    button(page.locator("tr", has_text=old), "edit").first.click()
    page.get_by_label("New value").fill(new)
    button(page, "Correct").click()
    until(page, lambda: text(page, ".preview, #outcome, .failure") and not text(page, ".preview .waiting"))
    page.wait_for_timeout(300)


def save(page):
    """Presses "Save", and gives what the page says to that."""
    button(page, "Save").click()
    return until(page, lambda: text(page, "#outcome, .failure"))


def type_query(page, query):
    page.locator(".tabPanel.active .yasqe .CodeMirror").evaluate(
        "(editor, text) => editor.CodeMirror.setValue(text)", query
    )
    page.wait_for_timeout(500)


def run_query(page, query):
    type_query(page, PREFIXES + query)
    page.locator(".tabPanel.active .yasqe_queryButton").click()
