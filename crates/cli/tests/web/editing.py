"""Looks at data and corrects it in the console of an empty cluster that has no secret.

Usage: editing.py CHROMIUM URL [STEP...]
"""

import json
import os
import sys

from playwright.sync_api import expect, sync_playwright

CHROMIUM, URL, *CHOSEN = sys.argv[1:]
PATIENCE_MS = 120_000
PREFIXES = """PREFIX : <http://example.org/> PREFIX owl: <http://www.w3.org/2002/07/owl#>
PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
"""


def sparql(page, **form):
    form = {name: PREFIXES + text for name, text in form.items()}
    while (response := page.request.post(URL + "sparql", form=form)).status == 503:
        page.wait_for_timeout(100)
    assert response.ok, response.text()
    return response.json()


def visit(page, name, version):
    page.goto(f"{URL}#term/http%3A%2F%2Fexample.org%2F{name}")
    expect(page.get_by_text(f"{name} · in version {version}")).to_be_visible()


def rows(page, text):
    return page.locator(".facts tbody > tr", has_text=text)


def press(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def latest(page):
    return page.request.get(URL + "status").json()["version"]


def correct(page, text, typed):
    rows(page, text).get_by_role("button", name="edit", exact=True).click()
    page.get_by_label("New value").fill(typed)
    press(page, "Correct")
    return page.locator("tr.editor")


def look(page, name):
    for width in [390, 1280]:
        page.set_viewport_size({"width": width, "height": 800})
        assert page.evaluate("document.documentElement.scrollWidth") <= width, (name, width)
        if folder := os.environ.get("TESSERA_SCREENSHOTS"):
            page.screenshot(path=f"{folder}/{name}-{width}.png", full_page=True)


def a_correction_keeps_the_ends_of_lines(page):
    cases = [
        ("one\r\ntwo\nthree\rfour", "one!\ntwo\nthree\nfour!", "one!\r\ntwo\nthree\rfour!"),
        ("one\r\ntwo", "one\ntwo\nthree", "one\r\ntwo\r\nthree"),
        ("one\ntwo\nthree\r\nfour", "one\nthree\nfour", "one\nthree\r\nfour"),
    ]
    for number, (before, typed, after) in enumerate(cases):
        version = sparql(page, update=f"INSERT DATA {{ :s{number} :note {json.dumps(before)} }}")["version"]
        visit(page, f"s{number}", version)
        page.get_by_role("button", name="edit", exact=True).click()
        page.get_by_label("New value").fill(typed)
        page.get_by_role("button", name="Correct").click()
        page.get_by_role("button", name="Save", exact=True).click()
        expect(page.get_by_text(f"in version {version + 1}")).to_be_visible()
        found = sparql(page, query=f"SELECT ?note {{ :s{number} :note ?note }}")["results"]["bindings"]
        assert [it["note"]["value"] for it in found] == [after], found


def axioms_that_read_alike_are_all_shown(page):
    age = "[ owl:onProperty :age ; owl:someValuesFrom [ owl:onDatatype xsd:integer ; owl:withRestrictions ([ xsd:%s ]) ] ]"
    part = "[ owl:onProperty :partOf ; owl:someValuesFrom :%s ]"
    version = sparql(page, update=f"""INSERT DATA {{
        :Worker rdfs:subClassOf {age % "minInclusive 18"}, {age % "maxInclusive 65"} .
        :Granule rdfs:subClassOf {part % "A"}, {part % "B"}, {part % "B"} .
        :Speck rdfs:subClassOf :Granule . :A rdfs:label "nucleus" . :B rdfs:label "nucleus" }}""")["version"]
    # Of what is inferred, one is enough for each expression.
    for name, text, count in [("Granule", "some nucleus", 3), ("Speck", "some nucleus", 2), ("Worker", "age some", 2)]:
        visit(page, name, version)
        expect(rows(page, text)).to_have_count(count)
    expect(rows(page, "integer[≥ 18]")).to_have_count(1)


def a_page_has_the_labels_of_its_version(page):
    sparql(page, update='INSERT DATA { :ada :gave :tube . :tube rdfs:label "tumour sample" }')
    earlier = sparql(page, update="INSERT DATA { :tube :shelf 1 }")["version"]
    sparql(page, update='DELETE WHERE { :tube rdfs:label ?it } ; INSERT DATA { :tube rdfs:label "healthy sample" }')
    page.goto(f"{URL}#changes/{earlier}")
    expect(page.locator(".things")).to_contain_text("tumour sample")
    visit(page, "ada", earlier + 1)
    expect(rows(page, "gave")).to_contain_text("healthy sample")
    page.goto(f"{URL}#changes/{earlier}")
    expect(page.locator(".things")).to_contain_text("tumour sample")


def main(steps):
    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=CHROMIUM).new_page()
        page.set_default_timeout(PATIENCE_MS)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        for step in steps:
            if step.__name__ in CHOSEN or not CHOSEN:
                step(page)
                assert not errors, (step.__name__, errors)


if __name__ == "__main__":
    main([a_correction_keeps_the_ends_of_lines, axioms_that_read_alike_are_all_shown, a_page_has_the_labels_of_its_version])
