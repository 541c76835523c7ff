"""Checks that the console loses no edit, leaves nothing behind, and shows nothing that misleads.

Usage: outcomes.py CHROMIUM URL [STEP...]. WRITER has a token, and READER one that is confined to the datasets a and b.
"""

import json
import os

from editing import PATIENCE_MS, PREFIXES, URL, main, press, rows, sparql, visit
from playwright.sync_api import expect

AS_WRITER = {"Authorization": f"Bearer {os.environ['WRITER']}"}


def sign_in(page, token, address=URL):
    page.context.set_extra_http_headers({})
    page.goto(URL + "healthz")
    page.goto(address)
    # A 401 that is still on its way would drop the new token.
    expect(page.locator("#health:not(:empty), #sign-in:visible").first).to_be_attached()
    page.evaluate("token => (sessionStorage.clear(), sessionStorage.setItem('token', token))", os.environ[token])
    page.goto(URL + "healthz")
    page.goto(address)
    expect(page.locator("#health")).not_to_be_empty()
    if token == "WRITER":
        page.context.set_extra_http_headers(AS_WRITER)


def correct(page, name, value, typed):
    sign_in(page, "WRITER")
    visit(page, name, sparql(page, update=f"INSERT DATA {{ :{name} :note {value} }}")["version"])
    press(page, "edit")
    page.get_by_label("New value").fill(typed)
    press(page, "Correct")


def notes(page, name):
    found = sparql(page, query=f"SELECT ?it {{ :{name} :note ?it }}")
    return [row["it"]["value"] for row in found["results"]["bindings"]]


def ask(page, query):
    page.locator(".tabPanel.active .yasqe .CodeMirror").click()
    page.keyboard.press("Control+A")
    page.keyboard.insert_text(query)
    page.keyboard.press("Control+Enter")


def save_and_leave(page):
    """Gives the request that publishes, which is held back until another page is shown."""
    held = []
    page.route("**/publish*", lambda route: held.append(route), times=1)
    press(page, "Save")
    while not held:
        page.wait_for_timeout(50)
    page.get_by_role("link", name="Graphs", exact=True).click()
    expect(page.locator(".preview")).to_have_count(0)
    return held[0]


def a_save_outlasts_its_page(page):
    correct(page, "tube", '"frozen"', "thawed")
    save_and_leave(page).continue_()
    expect(page.locator("#outcome")).to_contain_text("Version")
    assert notes(page, "tube") == ["thawed"]
    page.locator("#outcome a").click()
    press(page, "Undo")
    expect(page.locator("#outcome")).to_contain_text("is undone")
    assert notes(page, "tube") == ["frozen"]


def a_refusal_outlasts_its_page(page):
    correct(page, "vial", '"frozen"', "thawed")
    save_and_leave(page).fulfill(status=409, body=json.dumps({"detail": "not today"}))
    expect(page.locator("#outcome")).to_contain_text("not today")


def a_page_goes_together_with_its_address(page):
    correct(page, "slide", '"dry"', "wet")
    expect(page.locator(".preview")).to_be_visible()
    follow = "it => (it.click(), document.querySelectorAll('main button').length)"
    with page.expect_response(lambda it: it.request.method == "DELETE"):
        assert page.get_by_role("link", name="Graphs", exact=True).evaluate(follow) == 0


def a_late_answer_does_not_take_a_button_from_under_the_pointer(page):
    correct(page, "plate", ":dry", "<x:wet>")
    press(page, "Cancel")
    page.evaluate("""() => {
        const [ask, wait] = [fetch, setTimeout];
        const pressed = new Promise((resolve) => addEventListener("mousedown", (it) => it.target.closest(".preview") && resolve()));
        // The rows above Save wait for this answer.
        window.fetch = (path, it) => (/wet.*EXISTS/.test(it.body) ? pressed : Promise.resolve()).then(() => ask(path, it));
        // On a busy machine the press may last longer than the page would wait.
        addEventListener("pointerdown", () => (window.setTimeout = (then, ms) => wait(then, 100 * ms)), true);
        addEventListener("pointerdown", () => (window.setTimeout = wait));
    }""")
    press(page, "Correct")
    page.get_by_role("button", name="Save", exact=True).click(delay=1000)
    expect(page.locator("#outcome")).to_contain_text("1 added, 1 deleted")


def a_page_whose_version_is_gone_saves_nothing(page):
    sign_in(page, "WRITER")
    shown = sparql(page, update='INSERT DATA { :beaker :note "4500" }')["version"]
    visit(page, "beaker", shown)
    press(page, "edit")
    sparql(page, update='INSERT DATA { :beaker :unit "microlitres" }')

    def lose_version(route):
        is_gone = f"version={shown}" in (route.request.post_data or "").split("&")
        route.fulfill(status=410, body="{}") if is_gone else route.continue_()

    page.route("**/sparql", lose_version)
    page.get_by_label("New value").fill("4.5")
    press(page, "Correct")
    expect(page.locator(".editor .failure")).to_contain_text("no longer kept")
    page.unroute("**/sparql")


def stop_stops_an_update(page):
    sign_in(page, "WRITER", URL + "#query")
    page.route("**/sparql", lambda route: None if "update=" in route.request.post_data else route.continue_())
    with page.expect_request(lambda it: "update=" in (it.post_data or "")):
        ask(page, 'INSERT DATA { <x:stopped> <x:note> "never" }')
    with page.expect_event("requestfailed"):
        page.locator(".tabPanel.active .yasqe_queryButton").click()
    expect(page.locator("#outcome")).to_contain_text("The update was stopped")
    page.unroute("**/sparql")


def a_save_whose_answer_was_lost_can_be_repeated(page):
    correct(page, "pipette", '"old"', "new")
    page.route("**/publish*", lambda route: (route.fetch(), route.fulfill(status=502)), times=1)
    press(page, "Save")
    expect(page.locator(".preview .failure")).to_be_attached()
    press(page, "Save")
    expect(page.locator("#outcome")).to_contain_text("Undo")
    assert notes(page, "pipette") == ["new"]


def undo_leaves_a_later_edit_alone(page):
    correct(page, "donor", '"A"', "B")
    press(page, "Save")
    expect(page.locator("#outcome")).to_contain_text("Version")
    sparql(page, update='DELETE DATA { :donor :note "B" } ; INSERT DATA { :donor :note "AB" }')
    press(page, "Undo")
    expect(page.locator("#outcome")).to_contain_text("Nothing was undone")
    assert notes(page, "donor") == ["AB"]


def undo_leaves_alone_an_edit_that_comes_while_it_waits(page):
    def edit_first(route):
        sparql(page, update='DELETE DATA { :donor :note "O" } ; INSERT DATA { :donor :note "B" }')
        route.continue_()

    page.reload()
    correct(page, "donor", '"AB"', "O")
    press(page, "Save")
    expect(page.locator("#outcome")).to_contain_text("Version")
    page.route("**/publish*", edit_first, times=1)
    press(page, "Undo")
    expect(page.locator("#outcome")).to_contain_text("Nothing was undone")
    assert notes(page, "donor") == ["B"]


def save_publishes_nothing_unseen(page):
    correct(page, "box", '"full"', "empty")
    expect(page.locator(".preview")).to_be_visible()
    draft = max(page.request.get(URL + "drafts").json(), key=lambda it: it["created_ms"])["draft"]
    form = {"update": PREFIXES + 'INSERT DATA { :box :note "unseen" }', "draft": draft}
    assert page.request.post(URL + "sparql", form=form).ok
    press(page, "Save")
    expect(page.locator(".preview")).to_contain_text("more changes")
    assert notes(page, "box") == ["full"]


def save_sees_a_deletion_from_the_unnamed_graph(page):
    sign_in(page, "WRITER")
    sparql(page, update='INSERT DATA { GRAPH :private { :ann :note "Smyth" } }')
    correct(page, "ann", '"Smyth"', "Smith")
    expect(page.locator(".preview")).to_be_visible()
    sparql(page, update='DELETE DATA { GRAPH <urn:tessera:unnamed> { :ann :note "Smyth" } }')
    press(page, "Save")
    expect(page.locator(".preview")).to_contain_text("Nothing was saved")


def an_update_that_the_browser_repeats_takes_effect_once(page):
    def twice(route):
        route.fetch()
        route.continue_()

    sign_in(page, "WRITER", URL + "#query")
    sparql(page, update="INSERT DATA { :stock :note 10 }")
    page.route("**/sparql", twice, times=1)
    take = "DELETE { :stock :note ?n } INSERT { :stock :note ?m } WHERE { :stock :note ?n BIND(?n - 1 AS ?m) }"
    ask(page, PREFIXES + take)
    expect(page.locator("#outcome")).to_contain_text("The batch is")
    assert notes(page, "stock") == ["9"]


def a_number_stays_a_number(page):
    correct(page, "flask", "3.5", "4,5 ml")
    expect(page.locator("tr.editor")).to_contain_text("not a valid xsd:decimal")


def a_year_stays_a_year(page):
    for name, value, typed in [("gYear", "2020", "2O21"), ("gYearMonth", "2020-03", "2020-13")]:
        correct(page, name, f'"{value}"^^<http://www.w3.org/2001/XMLSchema#{name}>', typed)
        expect(page.locator("tr.editor")).to_contain_text(f"not a valid xsd:{name}")
        page.get_by_label("New value").fill(value.replace("2020", "2021"))
        press(page, "Correct")
        press(page, "Cancel")


def spaces_and_blank_nodes_are_shown(page):
    sign_in(page, "WRITER")
    sparql(page, update="INSERT DATA { :valve :in [ :organ :heart ] }")
    change = 'DELETE { ?it :organ :heart } INSERT { ?it :organ :liver . :cell :code " S " } WHERE { ?it :organ :heart }'
    version = sparql(page, update=change)["version"]
    page.goto(f"{URL}#changes/{version}")
    expect(page.locator(".things details")).to_have_count(1)
    press(page, "show 1 blank node")
    expect(page.locator(".things details")).to_have_count(2)
    visit(page, "cell", version)
    expect(rows(page, "code").locator("q")).to_be_visible()


def the_runs_can_be_walked_past_a_draft(page):
    correct(page, "rack", '"full"', "empty")
    with page.expect_response(lambda it: it.request.method == "DELETE"):
        press(page, "Cancel")
    sparql(page, update="INSERT DATA { :rack :shelf 4 }")
    page.get_by_role("link", name="Runs").click()
    page.get_by_role("link", name="earlier").click()
    expect(page.get_by_text("no longer kept")).to_be_visible()
    page.get_by_role("link", name="earlier").click()
    expect(page.locator(".heading")).to_contain_text("published")


def the_list_of_drafts_keeps_up(page):
    sign_in(page, "WRITER", URL + "#drafts")
    expect(page.get_by_role("heading", name="Drafts")).to_be_visible()
    assert page.request.post(URL + "sparql", form={"update": "INSERT DATA { <x:a> <x:b> 1 }", "draft": "tonight"}).ok
    expect(page.get_by_role("link", name="tonight")).to_be_visible()


def signing_out_leaves_nothing(page):
    sign_in(page, "WRITER", URL + "#query")
    ask(page, 'SELECT ("hepatitis" AS ?it) {}')
    expect(page.get_by_text("This answer is of version")).to_contain_text("with all that is inferred")
    correct(page, "patient", '"ill"', "well")
    expect(page.locator(".preview")).to_be_visible()
    draft = max(page.request.get(URL + "drafts").json(), key=lambda it: it["created_ms"])["draft"]
    page.context.set_extra_http_headers({})
    press(page, "Sign out")
    expect(page.get_by_label("Token")).to_be_visible()
    assert page.request.get(f"{URL}drafts/{draft}", headers=AS_WRITER).status == 404
    assert (page.url, page.evaluate("localStorage.length + sessionStorage.length")) == (URL, 0)


def signing_out_reaches_every_tab(page):
    browser = page.context.browser.new_context()
    browser.set_default_timeout(PATIENCE_MS)
    first, watching, away = tabs = [browser.new_page() for _ in range(3)]
    for tab in tabs:
        tab.goto(URL + "#query")
        tab.get_by_label("Token").fill(os.environ["WRITER"])
        press(tab, "Sign in")
        ask(tab, 'SELECT ("mumps" AS ?it) {}')
        expect(tab.get_by_text("This answer is of version")).to_be_visible()
    away.goto(URL + "healthz")
    press(first, "Sign out")
    expect(watching.get_by_label("Token")).to_be_visible()
    assert "mumps" not in watching.evaluate("JSON.stringify(localStorage)")
    # Whoever signs in next stays so, and does not bring back the tab that was away.
    first.get_by_label("Token").fill(os.environ["WRITER"])
    press(first, "Sign in")
    expect(first.locator("#health")).not_to_be_empty()
    away.go_back()
    for tab in away, watching:
        expect(tab.get_by_label("Token")).to_be_visible()
        assert (tab.url, tab.evaluate("sessionStorage.length")) == (URL, 0)
    first.reload()
    expect(first.locator("#health")).not_to_be_empty()
    browser.close()


def queries_are_kept_only_for_their_writer(page):
    for token, is_kept in [("WRITER", True), ("READER", False)]:
        sign_in(page, "WRITER", URL + "#query")
        page.evaluate("localStorage.clear()")  # as signing out of another window does
        ask(page, 'SELECT ("measles" AS ?it) {}')
        expect(page.get_by_text("This answer is of version")).to_be_visible()
        page.context.set_extra_http_headers({})
        page.evaluate("sessionStorage.setItem('token', 'expired')")
        expect(page.get_by_label("Token")).to_be_visible()
        expect(page.get_by_role("button", name="Sign out")).to_be_visible()
        sign_in(page, token, URL + "#query")
        expect(page.locator(".tabPanel.active .yasqe")).to_contain_text("measles" if is_kept else "LIMIT 20")
        assert ("measles" in page.evaluate("JSON.stringify(localStorage)")) == is_kept


def an_ended_sign_in_leaves_no_suggestions(page):
    sign_in(page, "WRITER")
    sparql(page, update='INSERT DATA { :carrier <http://www.w3.org/2000/01/rdf-schema#label> "Typhoid Mary" }')
    page.get_by_label("Search").fill("typhoid")
    expect(page.locator("#find .suggestions")).to_contain_text("Typhoid Mary")
    page.context.set_extra_http_headers({})
    page.evaluate("sessionStorage.setItem('token', 'expired')")
    expect(page.get_by_label("Token")).to_be_visible()
    expect(page.locator("#find .suggestions")).to_be_empty()
    expect(page.locator("#find input")).to_have_value("")


def a_link_keeps_its_dataset(page):
    sign_in(page, "WRITER")
    sparql(page, update='INSERT DATA { GRAPH <x:a> { :s :p "first study" } GRAPH <x:b> { :s :p "second study" } }')
    sign_in(page, "READER", URL + "#query=SELECT%20*%20%7B%3Fs%20%3Fp%20%3Fo%7D&dataset=b")
    expect(page.locator(".tabPanel.active .yasr_results")).to_contain_text("second study")
    page.locator(".tabPanel.active .yasqe_share").click()
    assert "dataset=b" in page.locator(".yasqe_sharePopup input").input_value()
    page.goto(URL + "#nodes")
    expect(page).to_have_url(URL + "#browse")


STEPS = [
    a_save_outlasts_its_page,
    a_refusal_outlasts_its_page,
    a_page_goes_together_with_its_address,
    a_late_answer_does_not_take_a_button_from_under_the_pointer,
    a_page_whose_version_is_gone_saves_nothing,
    stop_stops_an_update,
    a_save_whose_answer_was_lost_can_be_repeated,
    undo_leaves_a_later_edit_alone,
    undo_leaves_alone_an_edit_that_comes_while_it_waits,
    save_publishes_nothing_unseen,
    save_sees_a_deletion_from_the_unnamed_graph,
    an_update_that_the_browser_repeats_takes_effect_once,
    a_number_stays_a_number,
    a_year_stays_a_year,
    spaces_and_blank_nodes_are_shown,
    the_runs_can_be_walked_past_a_draft,
    the_list_of_drafts_keeps_up,
    signing_out_leaves_nothing,
    signing_out_reaches_every_tab,
    queries_are_kept_only_for_their_writer,
    an_ended_sign_in_leaves_no_suggestions,
    a_link_keeps_its_dataset,
]

main(STEPS)
