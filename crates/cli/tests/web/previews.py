"""Checks what the console says of changes, on a cluster under owl-rl that has examples/drugs.ttl and no secret.

Usage: previews.py CHROMIUM URL [STEP...]. With TESSERA_SCREENSHOTS=FOLDER it saves what it sees.
"""

import re

from editing import PREFIXES, URL, correct, latest, look, main, press, rows, sparql, visit
from playwright.sync_api import expect

ASSERTED, INFERRED = "Asserted and deleted", "What follows"


def part(page, title):
    return page.get_by_role("heading", name=title, exact=True).locator("..")


def expect_rows(within, *texts):
    """Each text has the start of one row, with any cells run together."""
    found = within.locator("tbody > tr")
    expect(found).to_have_count(len(texts))
    for text in texts:
        expect(found.filter(has_text=re.compile("^" + re.escape(text)))).to_have_count(1)


def in_draft(page, name, update):
    assert page.request.post(URL + "sparql", form={"update": PREFIXES + update, "draft": name}).ok


def drafts(page):
    return {it["draft"]: len(it["changes"]) for it in page.request.get(URL + "drafts").json()}


def outlive_the_latest_version(page):
    """To ask whether it is still kept would keep it."""
    for _ in range(page.request.get(URL + "status").json()["versions_kept"]):
        sparql(page, update=f"INSERT DATA {{ :clock :tick {latest(page)} }}")


def a_deleted_triple_may_still_follow(page):
    visit(page, "bcr-abl-kinase", sparql(page, update="INSERT DATA { :bcr-abl-kinase a :Protein }")["version"])
    press(rows(page, "Protein"), "edit")
    press(page, "Delete the triple")
    expect(page.locator(".preview")).to_contain_text("0 triples added and 1 deleted")
    expect_rows(part(page, ASSERTED), "deletedis a:Protein still follows")
    expect(part(page, INFERRED)).to_contain_text("Nothing else comes or goes")
    press(part(page, ASSERTED), "why?")
    expect(page.locator(".preview .proof")).to_contain_text("range")
    look(page, "still_follows")
    press(page, "Save")
    expect(page.locator("#outcome")).to_contain_text("1 deleted")
    page.goto(f"{URL}#changes/{latest(page)}")
    part(page, ASSERTED).locator("summary > small").click()
    expect_rows(part(page, ASSERTED), "deletedis a:Protein still follows")


def a_new_parent_may_have_followed_and_copies_of_expressions_are_no_loss(page):
    some = "[ a owl:Restriction ; owl:onProperty :from ; owl:someValuesFrom :%s ]"
    data = f":Blood rdfs:subClassOf :Fluid, {some % 'Donor'} . :Fluid rdfs:subClassOf :Specimen, {some % 'Donor'}, {some % 'Vein'}"
    visit(page, "Blood", sparql(page, update=f"INSERT DATA {{ {data} }}")["version"])
    editor = correct(page, "Fluid", "<http://example.org/Specimen>")
    expect(editor).to_contain_text("1 triple added and 1 deleted")
    expect_rows(part(page, ASSERTED), "deletedsubclass of:Fluid", "addedsubclass of:Specimen already followed")
    expect_rows(part(page, INFERRED), "removedsubclass of:from some :Vein")
    look(page, "a_new_parent")
    press(page, "Cancel")


def an_edit_has_the_name_that_was_written(page):
    def check():
        expect(part(page, ASSERTED).locator("summary")).to_contain_text([":imatinib"])
        expect_rows(part(page, ASSERTED), "deleted:inhibits:bcr-abl-kinase", "added:inhibits:kit not used before")
        expect(part(page, INFERRED).locator("summary", has_text="imatinib")).to_have_text(":imatinib +1 −1")
        expect(part(page, INFERRED).locator("summary", has_text="glivec")).to_have_count(0)
        expect(part(page, INFERRED)).to_contain_text("other names of the same things: :glivec")

    visit(page, "imatinib", latest(page))
    correct(page, "inhibits", "<http://example.org/kit>")
    check()
    press(page, "Keep as a draft")
    expect(page.get_by_role("heading", level=1)).to_contain_text("Draft edit-")
    check()
    look(page, "a_draft_of_an_alias")


def a_move_between_graphs_is_a_change(page):
    sparql(page, update="INSERT DATA { GRAPH :private { :ann :has :gout } }")
    in_draft(page, "move", "MOVE :private TO :public")
    page.goto(URL + "#drafts/move")
    expect_rows(
        part(page, ASSERTED),
        "deleted:has:gout in :private still asserted in another graph",
        "added:has:gout in :public already asserted in another graph",
    )


def a_change_that_was_not_seen_is_not_discarded(page):
    in_draft(page, "shared", "INSERT DATA { :a :n 1 }")
    page.goto(URL + "#drafts/shared")
    press(page, "Discard")
    in_draft(page, "shared", "INSERT DATA { :a :n 2 }")
    for button in ["Discard it for good", "Publish"]:
        with page.expect_response(lambda it: "/drafts/shared" in it.url and it.request.method != "GET") as answer:
            press(page, button)
        assert answer.value.status == 409
    expect(page.locator("main").get_by_role("alert").first).to_contain_text("has had more changes")
    page.reload()
    press(page, "Discard")
    press(page, "Discard it for good")
    expect(page.locator("#outcome")).to_contain_text("discarded")

    # Leaving a preview discards its draft too.
    before = drafts(page)
    visit(page, "bcr-abl1", latest(page))
    expect(correct(page, "drives", "<http://example.org/aml>")).to_contain_text("Not saved yet")
    [draft] = drafts(page).keys() - before.keys()
    in_draft(page, draft, "INSERT DATA { :a :n 3 }")
    with page.expect_response(lambda it: it.request.method == "DELETE"):
        press(page, "Cancel")
    assert drafts(page)[draft] == 2


def a_term_that_stays_is_not_called_removed(page):
    sparql(page, update='INSERT DATA { :rack a :Rack ; rdfs:label "rack" ; :holds 96 }')
    version = sparql(page, update='DELETE DATA { :rack a :Rack ; rdfs:label "rack" }')["version"]
    outlive_the_latest_version(page)
    page.goto(f"{URL}#changes/{version}")
    expect(page.locator(".things summary")).to_have_text([":rack +0 −2"])
    expect(page.locator("main")).to_contain_text("can no longer be told from what was inferred")


def a_large_version_that_only_added_has_removed_nothing(page):
    # The page reads only the start of so much. In the canonical form that would be the facts under the names that give way.
    for n in range(40):
        data = f':z{n} a :Sample ; rdfs:label "sample {n}" ; :notes "{"x" * 1_000_000}" .'
        assert page.request.put(f"{URL}batches/z{n}", data=PREFIXES + data, headers={"Content-Type": "text/turtle"}).ok
    sparql(page, update="INSERT DATA { :clock :tick 0 }")
    links = " ".join(f":z{n} owl:sameAs :a{n} ." for n in range(40))
    version = sparql(page, update=f"INSERT DATA {{ {links} }}")["version"]
    outlive_the_latest_version(page)
    page.goto(f"{URL}#changes/{version}")
    expect(page.locator("main")).to_contain_text("Only the start")
    assert page.locator(".things summary").count() > 0
    wrong = page.locator(".things summary", has_text=re.compile("removed term|−[1-9]")).all_inner_texts()
    assert not wrong, wrong


STEPS = [
    a_deleted_triple_may_still_follow,
    a_new_parent_may_have_followed_and_copies_of_expressions_are_no_loss,
    an_edit_has_the_name_that_was_written,
    a_move_between_graphs_is_a_change,
    a_change_that_was_not_seen_is_not_discarded,
    a_term_that_stays_is_not_called_removed,
    a_large_version_that_only_added_has_removed_nothing,
]

main(STEPS)
