"""Uses the console as a curator would, on an empty cluster that has a secret.

Usage: console.py CHROMIUM URL READ_TOKEN ADMIN_TOKEN. With TESSERA_SCREENSHOTS=FOLDER it saves what it sees.
On stdout it asks its caller to pause and resume a node.
"""

import os
import sys
import urllib.parse

from playwright.sync_api import expect, sync_playwright

CHROMIUM, URL, READ_TOKEN, ADMIN_TOKEN = sys.argv[1:]
PATIENCE_MS = 120_000

MARKUP = "<img src=x onerror=alert(1)><script>alert(1)</script>"
SCRIPT_IRI = "javascript:alert(1)//'onmouseover='alert(1)"

GENES = f"""
@prefix : <http://example.org/> .
@prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .
:Gene rdfs:subClassOf :Locus .
:tp53 a :Gene ; :exons 11 ; rdfs:label "{MARKUP}\\t\\n" ; <{SCRIPT_IRI}> <{SCRIPT_IRI}> .
"""
LINKS = "".join(
    f"<http://example.org/tp53> <http://www.w3.org/2002/07/owl#sameAs> <http://example.org/alias{n}> .\n"
    for n in range(40)
)


def admin(page, method, path, data=None):
    media_type = "text/turtle" if isinstance(data, str) else "application/json"
    headers = {"Authorization": f"Bearer {ADMIN_TOKEN}", "Content-Type": media_type}
    while (response := page.request.fetch(URL + path, method=method, data=data, headers=headers)).status == 503:
        page.wait_for_timeout(100)
    assert response.ok, response.text()


def row(page, *texts):
    found = page.locator("main tbody > tr:not(.proof)")
    for text in texts:
        found = found.filter(has_text=text)
    return found


def look_up(page, iri):
    page.get_by_label("Look up a term").fill(iri)
    page.keyboard.press("Enter")


def ask(page, query):
    page.locator(".CodeMirror").click()
    page.keyboard.press("Control+A")
    page.keyboard.insert_text(query)
    page.keyboard.press("Control+Enter")
    return page.locator("#answer")


def signing_in(page):
    page.goto(URL)
    for token, answer in [("wrong", "the token is not valid"), (READ_TOKEN, "No run yet")]:
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.get_by_text(answer)).to_be_visible()
    page.reload()
    expect(page.get_by_text("3 of 3 nodes up")).to_be_visible()


def a_run_that_waits_for_a_node(page):
    admin(page, "PUT", "batches/" + urllib.parse.quote(MARKUP, safe=""), GENES)
    admin(page, "PUT", "admin/copies", {"segment": 3})
    print("pause a node", flush=True)
    expect(page.get_by_text("2 of 3 nodes up")).to_be_visible()
    admin(page, "POST", "runs")
    expect(page.locator(".heading", has_text="Run 1")).to_contain_text("running")
    print("resume it", flush=True)
    expect(page.locator(".heading", has_text="Run 1")).to_contain_text("published")


def the_next_run(page):
    admin(page, "PUT", "batches/links", LINKS)
    admin(page, "POST", "runs")
    expect(page.locator(".heading", has_text="Run 2")).to_contain_text("published")
    expect(page.get_by_role("img", name="Triples by round").locator("rect.new").first).to_be_visible()
    expect(page.get_by_role("img", name="Load by worker").locator("rect")).to_have_count(6)
    expect(row(page, "owl:sameAs", "+41")).to_be_visible()
    expect(row(page, "grew suddenly", "41")).to_be_visible()
    expect(row(page, "fixpoint")).to_be_visible()


def an_earlier_run(page):
    page.get_by_role("link", name="earlier").click()
    expect(row(page, "rdfs9")).to_be_visible()
    expect(row(page, SCRIPT_IRI)).to_be_visible()


def nodes(page):
    page.get_by_role("link", name="Nodes", exact=True).click()
    expect(row(page, "machine-", "up")).to_have_count(3)
    expect(row(page, "leader")).to_have_count(1)


def versions(page):
    page.get_by_role("link", name="Versions").click()
    expect(row(page, MARKUP, "owl-horst")).to_be_visible()
    admin(page, "DELETE", "batches/links")
    expect(row(page, "links", "withdrawn from version 3")).to_be_visible()


def queries(page):
    page.get_by_role("link", name="Query").click()
    page.get_by_role("button", name="Some facts").wait_for()
    for example in page.locator("button.link").all():
        example.click()
        expect(page.locator("#answer tbody tr").first).to_be_visible()
    expect(ask(page, "ASK { ?x a <http://example.org/Locus> }")).to_contain_text("true, from version 2")
    expect(ask(page, "SELECT * { ?s ?p ?o }")).to_contain_text("The first 1,000 rows")
    expect(ask(page, "SELECT * { SERVICE ?g { ?s ?p ?o } }").get_by_role("alert")).to_contain_text("SERVICE is not supported")
    # With its other completers the editor would now ask a service elsewhere.
    ask(page, "SELECT * { ?s <http://xmlns.com/foaf/0.1/na")
    page.keyboard.press("Control+Space")
    page.get_by_label("What to see").select_option("only what is asserted")
    expect(ask(page, "ASK { ?x a <http://example.org/Locus> }")).to_contain_text("false")
    expect(ask(page, "DESCRIBE <http://example.org/tp53>")).to_contain_text(MARKUP)


def a_term(page):
    page.locator("#answer").get_by_role("link", name="tp53").first.click()
    expect(row(page, "rdf:type", "Gene")).to_contain_text("asserted")
    expect(row(page, "rdf:type", "Locus")).to_contain_text("inferred")
    expect(row(page, "rdfs:label")).to_contain_text(MARKUP)
    row(page, SCRIPT_IRI).get_by_role("link").last.click()
    expect(page.get_by_role("heading", level=1)).to_have_text(SCRIPT_IRI)
    look_up(page, MARKUP)
    expect(page.get_by_text("This is not an IRI")).to_be_visible()


def proofs(page):
    look_up(page, "<http://example.org/alias7>")
    for fact in ["Locus", "exons", "rdfs:label"]:
        row(page, fact).get_by_role("button", name="why?").click()
        proof = row(page, fact).locator("+ tr.proof")
        expect(proof).to_contain_text("in batch links")
        expect(proof).to_contain_text(f"in batch {MARKUP}")
    expect(page.locator("tr.proof", has_text="by rdfs9")).to_be_visible()


STEPS = [signing_in, a_run_that_waits_for_a_node, the_next_run, an_earlier_run, nodes, versions, queries, a_term, proofs]


def main():
    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=CHROMIUM).new_page()
        page.set_default_timeout(PATIENCE_MS)
        mishaps = []
        page.on("pageerror", lambda error: mishaps.append(error))
        page.on("dialog", lambda dialog: (mishaps.append("a script was injected"), dialog.dismiss()))
        page.on("request", lambda request: request.url.startswith(URL) or mishaps.append(request.url))
        page.on("console", lambda message: "Content Security" in message.text and mishaps.append(message.text))
        for step in STEPS:
            step(page)
            assert not mishaps, (step.__name__, mishaps)
            assert page.locator("main img, main script, main a:not([href^='#'])").count() == 0, step.__name__
            if folder := os.environ.get("TESSERA_SCREENSHOTS"):
                page.screenshot(path=f"{folder}/{step.__name__}.png", full_page=True)
        # The second line of defence: markup that did get in would not run.
        with page.expect_console_message(lambda message: "Content Security" in message.text):
            page.evaluate("document.body.insertAdjacentHTML('beforeend', '<img src=x onerror=alert(1)>')")


main()
