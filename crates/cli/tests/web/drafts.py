"""Previews edits, and looks at drafts, in the console of an empty cluster that has no secret.

Usage: drafts.py CHROMIUM URL. With TESSERA_SCREENSHOTS=FOLDER it saves what it sees.
"""

from editing import PATIENCE_MS, PREFIXES, URL, correct, latest, look, main, press, rows, sparql, visit
from playwright.sync_api import expect

MARKUP = "<img src=x onerror=alert(1)>"
SHAPES = f"""PREFIX sh: <http://www.w3.org/ns/shacl#>
:SampleShape sh:targetClass :Sample ; sh:property [ sh:path :donor ; sh:minCount 1 ],
    [ sh:path :stand ; sh:in ( "top" 'a "low" one' :floor ) ],
    [ sh:path :volume ; sh:datatype xsd:integer ; sh:message "a volume is a number {MARKUP}" ] ."""


def in_draft(page, name, triples):
    form = {"update": f"{PREFIXES} INSERT DATA {{ {triples} }}", "draft": name}
    assert page.request.post(URL + "sparql", form=form).ok


def until_no_draft_is_left(page):
    for _ in range(PATIENCE_MS // 100):
        if not page.request.get(URL + "drafts").json():
            return
        page.wait_for_timeout(100)
    raise AssertionError("a draft is left")


def mistakes_are_seen_before_they_are_saved(page):
    data = """:Sample rdfs:label "sample" ; rdfs:subClassOf :Material . :Material owl:disjointWith :Process .
        :tube a :Sample ; rdfs:label "tube 17" ; :donor :ada ; :shelf "top" ."""
    version = sparql(page, update=f"INSERT DATA {{ GRAPH :lab {{ {data} }} }}")["version"]
    assert page.request.put(URL + "admin/shapes", data=PREFIXES + SHAPES).ok
    visit(page, "tube", version)
    expect(correct(page, "tube 17", "")).to_contain_text("(empty)")
    press(page, "Cancel")
    until_no_draft_is_left(page)
    page.reload()
    editor = correct(page, "sample", "<http://example.org/Smaple>")
    expect(editor.locator("tr", has_text="Smaple")).to_contain_text("not used before")
    expect(editor.locator("tr", has_text="Material")).to_contain_text("removed")
    look(page, "a_preview")
    visit(page, "Sample", version)
    until_no_draft_is_left(page)
    assert latest(page) == version


def a_preview_is_discarded_though_the_node_is_busy(page):
    for is_reloaded in False, True:
        visit(page, "tube", latest(page))
        expect(correct(page, "shelf", "attic")).to_contain_text("Not saved yet")
        page.evaluate(
            """refusals => {
                const ask = fetch;
                window.fetch = async (path, it) =>
                    it.method === "DELETE" && refusals-- > 0 ? new Response("", { status: 503 }) : ask(path, it);
            }""",
            1_000_000 if is_reloaded else 1,
        )
        page.reload() if is_reloaded else press(page, "Cancel")
        until_no_draft_is_left(page)
        page.reload()


def only_a_change_of_its_subject_refuses_an_edit(page):
    for when, subject in [("before", "tube"), ("after", "tube"), ("before", "other"), ("after", "other")]:
        visit(page, "tube", latest(page))
        change = f"INSERT DATA {{ :{subject} :seen '{when}' }}"
        if when == "before":
            sparql(page, update=change)
        editor = correct(page, "shelf", f"{when} {subject}")
        if when == "after":
            expect(editor).to_contain_text("Not saved yet")
            sparql(page, update=change)
        if (when, subject) != ("before", "tube"):
            press(page, "Save")
        if subject == "tube":
            expect(editor).to_contain_text("changed this triple's subject")
        else:
            expect(page.locator("#outcome")).to_contain_text("1 added, 1 deleted")
            press(page, "Close")
        assert sparql(page, query=f"ASK {{ GRAPH :lab {{ :tube :shelf '{when} {subject}' }} }}")["boolean"] == (
            subject == "other"
        )
        page.reload()


def an_edit_is_undone_even_in_a_protected_graph(page):
    for patterns in [[], ["http://example.org/lab"]]:
        assert page.request.put(URL + "admin/protected", data=patterns).ok
        correct(page, "shelf", "floor")
        press(page, "Save")
        expect(page.get_by_role("button", name="Undo")).to_be_visible()
        page.reload()
        press(page, "Undo")
        expect(page.locator("#outcome")).to_contain_text("undone")
        expect(rows(page, "shelf")).to_contain_text("after other")
    page.reload()
    expect(rows(page, "shelf")).to_be_visible()
    expect(page.locator("#outcome")).to_be_hidden()


def a_draft_shows_what_is_wrong_with_it(page):
    version = latest(page)
    in_draft(
        page, "night", ':tube a :Process . :vial a :Sample ; rdfs:label "vial 3" ; :volume "much" ; :stand "cellar"'
    )
    page.locator("header").get_by_role("link", name="Drafts").click()
    page.get_by_role("link", name="night").click()
    for text in ["two disjoint classes", "must be at least 1", MARKUP]:
        rows(page, text).first.get_by_role("button", name="why?").click()
        expect(rows(page, text).first.locator("+ tr.reason")).to_contain_text("asserted in update")
    expect(rows(page, MARKUP).first).to_contain_text("(must have the datatype xsd:integer)")
    expect(rows(page, "cellar").first).to_contain_text('must be one of top, a "low" one, example.org/floor')
    expect(page.locator(".things summary").first).to_contain_text("vial 3")
    press(page, "Publish")
    expect(page.locator("main").get_by_role("alert")).to_contain_text("was not published")
    assert page.locator("main img").count() == 0
    look(page, "a_draft")
    press(page, "Discard")
    press(page, "Discard it for good")
    expect(page.locator("#outcome")).to_contain_text("discarded")
    until_no_draft_is_left(page)
    assert latest(page) == version


def a_draft_is_moved_on_and_published(page):
    sparql(page, update='INSERT DATA { :old rdfs:label "retired" . :busy :n 0 }')
    in_draft(page, "terms", " ".join(f':t{n} rdfs:label "term {n}" . :busy :n {n + 1} .' for n in range(40)))
    in_draft(page, "terms", ":t0 a owl:Class")
    assert page.request.post(
        URL + "sparql", form={"update": PREFIXES + "DELETE WHERE { :old ?p ?o }", "draft": "terms"}
    ).ok
    version = sparql(page, update="INSERT DATA { :later :n 1 }")["version"]
    page.goto(URL + "#drafts/terms")
    press(page, f"Move it onto version {version}")
    expect(page.locator(".heading")).to_contain_text(f"on version {version}")
    press(page, "Publish")
    page.locator("#outcome").get_by_role("link", name=f"version {version + 1}").click()
    expect(page.locator("dd")).to_have_text(["40", "1", "1", "0"])
    things = page.locator(".things").first.locator("summary")
    expect(things.filter(has_text="new term")).to_have_count(30)
    page.get_by_role("button", name="show more").click()
    expect(things).to_have_count(42)
    expect(things.nth(40)).to_contain_text("removed term")
    expect(things.nth(41)).to_contain_text("busy")
    look(page, "many_changes")


def versions_go_back_to_the_first(page):
    page.goto(URL + "#versions")
    page.get_by_role("link", name="earlier versions").click()
    expect(page.locator("td[data-heading=version]").last).to_have_text("1")
    look(page, "earlier_versions")


def a_correction_is_listed_with_its_reason_and_retired_once_it_is_in_conflict(page):
    def release(shelf, draft=""):
        turtle = f'{PREFIXES} :vial rdfs:label "vial 3" ; :rack "{shelf}" .'
        url = f"{URL}batches/{shelf}?replace=true&graph=x:freezer{draft}"
        assert page.request.put(url, data=turtle, headers={"Content-Type": "text/turtle"}).ok
        return sparql(page, update="INSERT DATA {}")["version"]

    visit(page, "vial", release("upper"))
    rows(page, "upper").get_by_role("button", name="edit", exact=True).click()
    page.get_by_label("New value").fill("lower")
    page.get_by_label("Reason").fill(f"Åse saw it {MARKUP}")
    look(page, "a_reason")
    press(page, "Correct")
    press(page, "Save")
    expect(page.locator("#outcome")).to_contain_text("1 added, 1 deleted")
    press(page, "Close")

    release("middle", "&draft=freezer")
    page.goto(URL + "#drafts/freezer")
    expect(page.locator("section", has_text="New conflicts")).to_contain_text("where the source now has middle")
    press(page, "Publish")
    expect(page.locator("main .failure")).to_contain_text("1 new conflict")
    assert page.request.post(URL + "drafts/freezer/publish?force=true").ok

    page.get_by_role("link", name="Sources").click()
    expect(page.locator("tr", has_text="x:freezer")).to_contain_text("conflict 1")
    look(page, "sources")
    page.get_by_role("link", name="x:freezer").click()
    conflicts = page.locator("section", has_text="In conflict")
    expect(conflicts).to_contain_text(f"Åse saw it {MARKUP}")
    look(page, "corrections")
    press(page, "Retire")
    press(page, "Keep it")
    press(page, "Retire")
    press(page, "Retire it for good")
    expect(page.locator("#outcome")).to_contain_text("the correction is retired")
    expect(conflicts).to_contain_text("None.")
    assert not sparql(page, query="ASK { :vial :rack 'lower' }")["boolean"]


def a_source_of_several_graphs_has_the_corrections_of_them_all(page):
    for source, graphs in [("registry", ["x:born", "x:died"]), ("clinic", ["x:seen"])]:
        quads = "".join(f'<x:ada> <x:year> "1950" <{graph}> .\n' for graph in graphs)
        url = f"{URL}batches/{source}?replace=true&source={source}"
        answer = page.request.put(url, data=quads, headers={"Content-Type": "application/n-quads"})
        assert answer.ok, answer.text()
        for graph in graphs:
            sparql(page, update=f'INSERT DATA {{ GRAPH <{graph}> {{ <x:ada> <x:year> "1951" }} }}')
    page.get_by_role("link", name="Sources").click()
    page.get_by_role("link", name="registry").first.click()
    changes = page.locator("section", has_text="Applying").locator("td[data-heading=change]")
    expect(changes).to_contain_text(["1951 in x:born", "1951 in x:died"])
    expect(changes).to_have_count(2)


STEPS = [
    mistakes_are_seen_before_they_are_saved,
    a_preview_is_discarded_though_the_node_is_busy,
    only_a_change_of_its_subject_refuses_an_edit,
    an_edit_is_undone_even_in_a_protected_graph,
    a_draft_shows_what_is_wrong_with_it,
    a_draft_is_moved_on_and_published,
    a_correction_is_listed_with_its_reason_and_retired_once_it_is_in_conflict,
    versions_go_back_to_the_first,
    a_source_of_several_graphs_has_the_corrections_of_them_all,
]

main(STEPS)
