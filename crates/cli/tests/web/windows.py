"""Keeps the console open, in several windows, on a cluster of one node that has no secret.

Usage: windows.py CHROMIUM URL [STEP...]. On stdout it asks its caller to pause and resume the node.
"""

import sys
import time
import urllib.parse

from playwright.sync_api import expect, sync_playwright

CHROMIUM, URL, *CHOSEN = sys.argv[1:]
PATIENCE_MS = 120_000
PREFIXES = "PREFIX owl: <http://www.w3.org/2002/07/owl#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> "


def insert(browser, triples):
    form = {"update": f"{PREFIXES} INSERT DATA {{ {triples} }}"}
    while (response := browser.request.post(URL + "sparql", form=form)).status == 503:
        pass
    assert response.ok, response.text()


def window(browser, address):
    page = browser.new_page()
    page.goto(URL + "#" + address)
    return page


def editor(page):
    return page.locator(".tabPanel.active .yasqe .CodeMirror")


def write(page, text):
    editor(page).click()
    page.keyboard.press("Control+A")
    page.keyboard.insert_text(text)
    expect(editor(page)).to_contain_text(text)


def wait_until_stored(page, text):
    """Another window's writes to the storage arrive a moment later."""
    deadline = time.monotonic() + PATIENCE_MS / 1000
    while text not in page.evaluate("JSON.stringify(localStorage)"):
        assert time.monotonic() < deadline, f"{text} was not stored"
        page.wait_for_timeout(20)


def kept_queries(browser):
    page, texts = window(browser, "query"), []
    editor(page).wait_for()
    for tab in page.get_by_role("tab").all():
        tab.click()
        texts.append(editor(page).evaluate("it => it.CodeMirror.getValue()"))
    page.close()
    return sorted(texts)


def a_link_runs_its_own_query(browser):
    insert(browser, "<e:Gene> rdfs:subClassOf <e:Locus> . <e:tp53> a <e:Gene> . <e:region> a <e:Locus>")
    query = "query=" + urllib.parse.quote("SELECT (1000 + COUNT(*) AS ?n) { ?it a <e:Locus> }")
    links = [(query, "1002", "with all that is inferred"), (query + "&infer=false", "1001", "only what is asserted")]
    page = window(browser, "query")
    for is_reloaded in False, False, True:
        for link, count, view in links:
            if is_reloaded:
                page.goto("about:blank")
            # An answer that the tab still has must not pass for the new one.
            with page.expect_request(lambda request: "COUNT" in (request.post_data or "")) as sent:
                page.goto(URL + "#" + link)
            assert ("infer=false" in sent.value.post_data) == ("infer" in link), (link, sent.value.post_data)
            expect(page.locator(".tabPanel.active .yasr_results")).to_contain_text(count)
            expect(page.get_by_label("What to see")).to_have_value(view)
    expect(page.get_by_role("tab")).to_have_count(3)


def the_queries_of_two_windows_are_kept(browser):
    one = window(browser, "query")
    write(one, "ASK { ?first ?p ?o }")
    editor(one).evaluate("it => it.CodeMirror.getInputField().blur()")
    other = window(browser, "query")
    expect(editor(other)).to_contain_text("?first")
    # Both change the same tab, by turns, and then each adds one.
    for turn, is_new in enumerate([False, False, True]):
        for page, name, onlooker in (one, "one", other), (other, "other", one):
            if is_new:
                page.locator(".addTab").click()
            write(page, f"ASK {{ ?{name}{turn} ?p ?o }}")
            wait_until_stored(onlooker, f"?{name}{turn}")
    assert kept_queries(browser) == [f"ASK {{ ?{name} ?p ?o }}" for name in ["one1", "one2", "other1", "other2"]]

    one.locator(".tab.active .closeTab").click()
    write(one, "ASK { ?one3 ?p ?o }")
    wait_until_stored(other, "?one3")
    write(other, "ASK { ?other3 ?p ?o }")
    wait_until_stored(one, "?other3")
    one.close()
    other.close()
    assert kept_queries(browser) == [f"ASK {{ ?{name} ?p ?o }}" for name in ["one3", "other1", "other3"]]


def a_window_that_is_closed_at_any_moment_leaves_whole_tabs(browser):
    browser.add_init_script("""{
        const { setItem } = Storage.prototype;
        window.written = [];
        Storage.prototype.setItem = function (key, value) {
            if (value.includes?.("tabConfig")) written.push(JSON.parse(value).val);
            setItem.call(this, key, value);
        };
    }""")
    page = window(browser, "query")
    write(page, "ASK {}")
    written = page.evaluate("written")
    assert written and all(set(it["tabs"]) <= it["tabConfig"].keys() for it in written), written


def open_pages_show_the_news(browser):
    insert(browser, "<e:tube> a <e:Material> . <e:Material> owl:disjointWith <e:Process>")
    contradictions, browse, graphs, term = (
        window(browser, it) for it in ["contradictions", "browse", "graphs", "term/e:tube"]
    )
    counted = browse.locator("dl div", has_text="contradictions").locator("dd")
    expect(contradictions.locator("main")).to_contain_text("has none")
    expect(counted).to_have_text("0")
    expect(graphs.locator("main")).to_contain_text("the unnamed graph")
    expect(term.locator("main")).to_contain_text("e:Material")

    insert(browser, "GRAPH <e:mistake> { <e:tube> a <e:Process> }")
    expect(contradictions.get_by_role("heading", name="A member of two disjoint classes")).to_be_visible()
    expect(counted).to_have_text("1")
    expect(graphs.locator("main")).to_contain_text("e:mistake")
    term.get_by_role("button", name="Show the latest").click()
    expect(term.locator("main")).to_contain_text("e:Process")
    expect(term.locator("#news")).to_be_hidden()


def a_silent_node_makes_its_state_unknown(browser):
    insert(browser, "<e:a> <e:b> <e:c>")
    live = {
        "nodes": "leader",
        "contradictions": "why|has none",
        "versions": "Batches",
        "run": "published",
        "graphs": "last batch",
        "browse": "declared classes",
    }
    pages = {window(browser, name): text for name, text in live.items()}
    # A page that was refused must go on watching too.
    refused = window(browser, "changes/9999")
    expect(refused.get_by_role("alert")).to_be_visible()

    def expect_all(is_known):
        for page, text in pages.items():
            expect(page.get_by_role("heading", name="Unknown")).to_have_count(0 if is_known else 1)
            expect(page.locator(f"main :text-matches('{text}')").first).to_be_visible(visible=is_known)
        for page in [*pages, refused]:
            expect(page.locator("#health")).to_contain_text("1 of 1 nodes up" if is_known else "unknown")

    expect_all(True)
    print("pause a node", flush=True)
    expect_all(False)
    print("resume it", flush=True)
    expect_all(True)


def lost_batches_are_shown(browser):
    def with_a_loss(route):
        lost = {"count": 1, "batches": ["night-7"], "ways_out": "Send it again"}
        route.fulfill(json=route.fetch().json() | {"lost_batches": lost})

    browser.route("**/status", with_a_loss)
    page = window(browser, "graphs")
    page.get_by_role("link", name="batches are lost").click()
    expect(page.locator("main")).to_contain_text("night-7")
    expect(page.locator("main")).to_contain_text("Send it again")
    browser.unroute_all(behavior="wait")


def main():
    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright:
        chromium = playwright.chromium.launch(executable_path=CHROMIUM)
        for step in (
            a_link_runs_its_own_query,
            the_queries_of_two_windows_are_kept,
            a_window_that_is_closed_at_any_moment_leaves_whole_tabs,
            open_pages_show_the_news,
            lost_batches_are_shown,
            a_silent_node_makes_its_state_unknown,
        ):
            if step.__name__ in CHOSEN or not CHOSEN:
                browser, mishaps = chromium.new_context(), []
                browser.set_default_timeout(PATIENCE_MS)
                browser.on("weberror", lambda error, mishaps=mishaps: mishaps.append(error.error))
                step(browser)
                assert not mishaps, (step.__name__, mishaps)
                browser.close()


main()
