"""Uses the console as a curator would, on an empty cluster that has a secret.

Usage: console.py CHROMIUM URL READ_TOKEN WRITE_TOKEN ADMIN_TOKEN. With TESSERA_SCREENSHOTS=FOLDER it saves what it sees.
On stdout it asks its caller to pause and resume a node.
"""

import os
import sys
import urllib.parse

from playwright.sync_api import expect, sync_playwright

CHROMIUM, URL, READ_TOKEN, WRITE_TOKEN, ADMIN_TOKEN = sys.argv[1:]
PATIENCE_MS = 120_000
WIDE, NARROW = {"width": 1280, "height": 720}, {"width": 390, "height": 844}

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
ONTOLOGY = f"""
@prefix b: <http://biobank.example/> .
@prefix owl: <http://www.w3.org/2002/07/owl#> .
@prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .
@prefix skos: <http://www.w3.org/2004/02/skos/core#> .
b:C1 rdfs:label "material" ; owl:disjointWith b:C5 .
b:C2 rdfs:label "specimen" ; rdfs:subClassOf b:C1 .
b:C3 rdfs:label "blood" ; rdfs:subClassOf b:C1 .
b:C4 rdfs:label "blood specimen" ; skos:altLabel "haematic sample" ; skos:definition "{MARKUP}" ;
    rdfs:subClassOf b:C2, [ owl:onProperty b:P1 ; owl:someValuesFrom b:C3 ] .
b:C5 rdfs:label "process" .
b:C6 rdfs:label "frozen sample" ; rdfs:subClassOf b:C1, b:C7 .
b:C7 rdfs:label "stored thing" ; owl:equivalentClass b:C8 .
b:C8 rdfs:label "item on a shelf"@en ; rdfs:subClassOf b:C1 .
b:P1 rdfs:label "part of" .
b:tube a b:C4, b:C5 ; rdfs:label "tube 17" ; b:code 17 .
b:vial b:code 17 .
b:code a owl:InverseFunctionalProperty .
"""


def admin(page, method, path, data=None):
    media_type = "text/turtle" if isinstance(data, str) else "application/json"
    headers = {"Authorization": f"Bearer {ADMIN_TOKEN}", "Content-Type": media_type}
    while (response := page.request.fetch(URL + path, method=method, data=data, headers=headers)).status == 503:
        page.wait_for_timeout(100)
    assert response.ok, response.text()
    return response


def row(page, *texts):
    found = page.locator("main tbody > tr:not(.unfolded)")
    for text in texts:
        found = found.filter(has_text=text)
    return found


def card(page, title):
    return page.locator("section", has=page.get_by_role("heading", name=title, exact=True))


def go_to(page, name):
    page.locator("header").get_by_role("link", name=name, exact=True).click()


def look_up(page, text):
    page.locator("#find input").fill(text)
    page.keyboard.press("Enter")


def ask(page, query):
    page.locator(".tabPanel.active .yasqe .CodeMirror").click()
    page.keyboard.press("Control+A")
    page.keyboard.insert_text(query)
    page.keyboard.press("Control+Enter")
    return answer(page)


def answer(page):
    return page.locator(".tabPanel.active .yasr_results")


def signing_in(page):
    page.goto(URL)
    for token, reply in [("wrong", "the token is not valid"), (READ_TOKEN, "No data yet")]:
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.get_by_text(reply)).to_be_visible()
    page.reload()
    expect(page.get_by_text("3 of 3 nodes up")).to_be_visible()


def a_run_that_waits_for_a_node(page):
    go_to(page, "Runs")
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
    expect(row(page, "same as", "+41")).to_be_visible()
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
    expect(page.locator("main a[href^='#batch/']")).to_have_count(0)


def queries(page):
    go_to(page, "Query")
    page.get_by_role("button", name="Some facts").wait_for()
    for example in page.locator(".bar button").all():
        example.click()
        expect(page.get_by_role("tab", selected=True)).to_contain_text(example.inner_text())
        expect(answer(page).locator("tbody tr").first).to_be_visible()
    expect(ask(page, "ASK { ?x a <http://example.org/Locus> }")).to_contain_text("True")
    expect(ask(page, "SELCT * { ?s ?p ?o }").get_by_role("alert")).to_contain_text("did you mean SELECT?")
    # With its other completers the editor would now ask a service elsewhere.
    ask(page, "SELECT * { ?s <http://xmlns.com/foaf/0.1/na")
    page.keyboard.press("Control+Space")
    page.get_by_label("What to see").select_option("only what is asserted")
    expect(ask(page, "ASK { ?x a <http://example.org/Locus> }")).to_contain_text("False")
    expect(ask(page, "DESCRIBE <http://example.org/tp53>")).to_contain_text(MARKUP)
    expect(ask(page, "SELECT * { <http://example.org/tp53> ?p ?o FILTER isLiteral(?o) }")).to_contain_text(MARKUP)
    with page.expect_download() as download:
        page.locator(".tabPanel.active").get_by_role("button", name="Download results").click()
    assert MARKUP in download.value.path().read_text()


def a_shared_query(page):
    ask(page, "SELECT ?class { <http://example.org/tp53> a ?class }")
    page.locator(".tabPanel.active .yasqe_share").click()
    link = page.locator(".yasqe_sharePopup input").input_value()
    assert READ_TOKEN not in link
    page.evaluate("localStorage.clear()")
    page.goto("about:blank")
    page.goto(link + "&endpoint=http://elsewhere.invalid/")
    expect(answer(page).locator("tbody tr")).to_have_text(["1:Gene"])
    expect(page.get_by_label("What to see")).to_have_value("only what is asserted")
    page.locator(".addTab").click()
    expect(page.get_by_label("What to see")).to_have_value("with all that is inferred")
    expect(ask(page, "ASK { ?x a <http://example.org/Locus> }")).to_contain_text("True")


def the_editor_declares_prefixes(page):
    ask(page, "")
    page.keyboard.type("ASK { ?s rdfs:")
    expect(page.locator(".tabPanel.active .yasqe")).to_contain_text("PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>")


def a_term(page):
    look_up(page, ":tp53")
    expect(page.get_by_role("heading", level=1)).to_contain_text(MARKUP)
    expect(row(page, "is a", "Gene")).to_contain_text("asserted")
    expect(row(page, "is a", "Locus")).to_contain_text("inferred")
    row(page, SCRIPT_IRI).get_by_role("link").last.click()
    expect(page.locator(".heading")).to_contain_text(SCRIPT_IRI)
    look_up(page, MARKUP)
    expect(card(page, f"Labels and synonyms with “{MARKUP}”").get_by_role("link", name=MARKUP)).to_be_visible()


def proofs(page):
    look_up(page, "<http://example.org/alias7>")
    for fact in ["Locus", "exons", "rdfs:label"]:
        row(page, fact).get_by_role("button", name="why?").click()
        proof = row(page, fact).locator("+ tr.reason")
        expect(proof).to_contain_text("asserted in links")
        expect(proof).to_contain_text(f"asserted in {MARKUP}")
    expect(page.locator("tr.reason", has_text="rdfs9")).to_be_visible()


def a_search(page):
    admin(page, "PUT", "batches/ontology?graph=http://biobank.example/graph", ONTOLOGY)
    admin(page, "POST", "runs")
    expect(page.locator("#health")).to_contain_text("version 3")
    page.locator("#find input").fill("SAMPLE haem")
    page.locator("#find .suggestions").get_by_role("link", name="blood specimen").click()
    expect(page.get_by_role("heading", level=1)).to_have_text("blood specimen")


def a_class(page):
    expect(page.locator(".definition")).to_have_text(MARKUP)
    expect(row(page, "part of some blood")).to_contain_text("asserted")
    expect(page.get_by_role("group", name="Neighbours").locator(".edge", has_text="part of")).to_be_visible()
    tree = card(page, "Tree")
    expect(tree.get_by_role("link")).to_have_text(["material", "specimen", "blood specimen"])
    tree.get_by_title("Show the other children").first.click()
    tree.get_by_role("link", name="blood", exact=True).click()
    expect(card(page, "Used to describe")).to_contain_text("part of some blood")
    page.get_by_role("link", name="some", exact=True).click()
    expect(page.get_by_role("heading", level=1)).to_have_text("part of some blood")


def a_clique(page):
    look_up(page, "b:vial")
    page.get_by_role("group", name="The links of the clique").locator(".edge text", has_text="rdfp2").click()
    expect(page.locator(".proof")).to_contain_text("an inverse functional property")


def browsing(page):
    go_to(page, "Browse")
    expect(page.locator(".tree").get_by_role("link", name="blood specimen")).to_be_visible()
    expect(card(page, "The largest classes").locator("tr", has_text="process")).to_have_text("process1")


def the_inferred_tree(page):
    look_up(page, "b:C6")
    tree = card(page, "Tree")
    expect(tree.get_by_role("link")).to_have_text(["material", "item on a shelf", "frozen sample", "stored thing", "frozen sample"])
    tree.get_by_label("Hierarchy").select_option("asserted")
    expect(tree.get_by_role("link")).to_have_text(["material", "frozen sample", "stored thing", "frozen sample"])
    tree.get_by_label("Hierarchy").select_option("inferred")


def completion(page):
    go_to(page, "Query")
    ask(page, "")
    page.keyboard.type("ASK { ?x a 'blood spec")
    page.keyboard.press("Control+Space")
    page.locator(".CodeMirror-hint", has_text="blood specimen").click()
    expect(page.locator(".tabPanel.active .yasqe")).to_contain_text("?x a <http://biobank.example/C4>")


def contradictions(page):
    go_to(page, "Contradictions")
    expect(page.get_by_role("heading", name="A member of two disjoint classes")).to_be_visible()
    expect(page.locator(".proof")).to_contain_text("material disjoint with process")


def graphs(page):
    go_to(page, "Graphs")
    page.get_by_role("link", name="http://biobank.example/graph").click()
    expect(card(page, "Properties").locator("tr", has_text="subclass of")).to_have_text("subclass of7")
    page.get_by_role("link", name="query it").click()
    expect(answer(page)).to_contain_text("haematic sample")


def changes(page):
    go_to(page, "Versions")
    page.get_by_role("link", name="changes").first.click()
    page.get_by_label("Filter").fill("blood spec")
    for title in ["Asserted and deleted", "What follows"]:
        card(page, title).locator("summary > small").click()
    expect(row(page, "added", "subclass of", "material")).to_contain_text("inferred")
    expect(row(page, "added", "part of some blood")).to_contain_text("asserted")


def edit(page, *texts):
    row(page, *texts).get_by_role("button", name="edit").click()
    return page.locator("tr.editor")


def published(page, version, effect):
    page.get_by_role("button", name="Save", exact=True).click()
    expect(page.get_by_role("status").first).to_contain_text(f"Version {version}: {effect}")
    expect(page.get_by_text(f"in version {version}")).to_be_visible()


def a_reader_cannot_edit(page):
    look_up(page, "b:C8")
    expect(row(page, "item on a shelf")).to_contain_text("asserted")
    expect(page.get_by_role("button", name="edit", exact=True)).to_have_count(0)
    expect(page.get_by_role("link", name="Drafts")).to_be_hidden()
    page.get_by_role("button", name="Sign out").click()
    page.get_by_label("Token").fill(WRITE_TOKEN)
    page.get_by_role("button", name="Sign in").click()
    expect(page.locator("#health")).not_to_be_empty()
    look_up(page, "b:C8")


def corrections(page):
    edit(page, "item on a shelf").get_by_label("New value").fill('"shelved" item')
    page.get_by_role("button", name="Correct").click()
    published(page, 4, "1 added, 1 deleted")
    expect(row(page, '"shelved" item @en')).to_contain_text("asserted")
    edit(page, "subclass of", "material").get_by_label("New value").fill("proc")
    page.locator("tr.editor").get_by_role("link", name="process").click()
    page.get_by_role("button", name="Correct").click()
    published(page, 5, "1 added, 1 deleted")


def what_a_batch_contained(page):
    page.get_by_role("status").first.get_by_role("link").click()
    expect(card(page, "It deletes from every graph").locator("td")).to_have_text(['"shelved" item', "subclass of", "material"])
    expect(card(page, "It adds to http://biobank.example/graph").locator("td").last).to_have_text("process")


def a_deletion(page):
    look_up(page, "b:C4")
    edit(page, "part of some blood").get_by_role("button", name="Delete the triple").click()
    published(page, 6, "0 added, 1 deleted")
    expect(row(page, "part of some blood")).to_have_count(0)


def an_edit_of_an_old_page(page):
    admin(page, "PUT", "batches/meanwhile", "<x:a> <x:b> <x:c> . <http://biobank.example/C4> <x:note> 1 .")
    edit(page, "haematic sample").get_by_role("button", name="Delete the triple").click()
    page.get_by_role("button", name="Save", exact=True).click()
    expect(page.locator("tr.editor")).to_contain_text("Nothing was saved")


def an_update(page):
    sent = []
    page.on("request", lambda request: sent.append(request.post_data or ""))
    page.goto(URL + "#query=" + urllib.parse.quote("DROP ALL"))
    expect(page.locator(".tabPanel.active .yasqe")).to_contain_text("DROP ALL")
    ask(page, "INSERT DATA { <x:a> <x:b> 1, 2 }")
    expect(page.get_by_role("status").first).to_contain_text("Version 8: 2 added, 0 deleted")
    assert not any("DROP" in body for body in sent), "a link ran an update"


def changes_that_outlast_their_versions(page):
    page.goto(URL + "#changes/4")
    page.locator(".things summary > small").first.click()
    expect(row(page, "removed", "item on a shelf")).to_be_visible()


def the_roots_of_unsatisfiable_classes(page):
    admin(page, "PUT", "admin/rules", [{"name": "owl-el"}])
    admin(page, "PUT", "batches/mistake", "<http://biobank.example/C2> <http://www.w3.org/2002/07/owl#disjointWith> <http://biobank.example/C1> .")
    admin(page, "POST", "runs")
    go_to(page, "Runs")
    expect(card(page, "Contradictions")).to_contain_text("roots: specimen")
    go_to(page, "Contradictions")
    expect(page.locator("section", has_text="Mend these first")).to_contain_text("DisjointWith")
    expect(row(page, "blood specimen")).to_have_count(1)


def a_proof_of_a_count(page):
    rules = """RULE { ?s <x:twice> ?m } WHERE {
        GROUP BY ?s { ?s <x:b> ?v } [ ?n := COUNT(*) ] NOT { ?s <x:c> "%s" } SET(?m := 2 * ?n) }"""
    admin(page, "PUT", "admin/rules", [{"name": "owl-horst"}, {"name": "count.srl", "text": rules % MARKUP}])
    run = admin(page, "POST", "runs").json()["run"]
    version = admin(page, "GET", f"runs/{run}").json()["version"]
    expect(page.locator("#health")).to_contain_text(f"version {version}")
    look_up(page, "<x:a>")
    row(page, "twice").get_by_role("button", name="why?").click()
    for words in ["counted ?n = COUNT(*) = 3, over 3 matches", "absent", MARKUP, "computed ?m = 2 * ?n = 6", "asserted in"]:
        expect(page.locator(".proof")).to_contain_text(words)


def a_purge_that_is_cancelled(page):
    print("pause a node", flush=True)
    expect(page.get_by_text("2 of 3 nodes up")).to_be_visible()
    run = admin(page, "POST", "admin/purge").json()["run"]
    admin(page, "DELETE", f"runs/{run}")
    print("resume it", flush=True)
    page.get_by_role("link", name="a purge is unfinished").click()
    expect(page.locator("main").get_by_role("alert")).to_contain_text("still on the disks")


STEPS = [
    signing_in, a_run_that_waits_for_a_node, the_next_run, an_earlier_run, nodes, versions, queries, a_shared_query,
    the_editor_declares_prefixes, a_term, proofs, a_search, a_class, a_clique, browsing, the_inferred_tree, completion,
    contradictions, graphs, changes, a_reader_cannot_edit, corrections, what_a_batch_contained, a_deletion,
    an_edit_of_an_old_page, an_update, changes_that_outlast_their_versions, the_roots_of_unsatisfiable_classes,
    a_proof_of_a_count, a_purge_that_is_cancelled,
]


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
            assert page.locator("main img, main script, main a:not([href^='#'], .yasr_btn)").count() == 0, step.__name__
            for size in [NARROW, WIDE]:
                page.set_viewport_size(size)
                assert page.evaluate("document.documentElement.scrollWidth") <= size["width"], (step.__name__, size)
                if folder := os.environ.get("TESSERA_SCREENSHOTS"):
                    page.screenshot(path=f"{folder}/{step.__name__}-{size['width']}.png", full_page=True)
        # The second line of defence: markup that did get in would not run.
        with page.expect_console_message(lambda message: "Content Security" in message.text):
            page.evaluate("document.body.insertAdjacentHTML('beforeend', '<img src=x onerror=alert(1)>')")


main()
