#!/usr/bin/env python3
"""A correction in the console turns each CRLF of the literal into LF, since a text area does."""
import os, sys

if python := os.environ.pop("TESSERA_PYTHON", None):
    os.execv(python, [python, *sys.argv])
from rig import *
from playwright.sync_api import sync_playwright

cluster = Cluster(1, rules=["rdfs"], flags=["--cors-origins", "http://127.0.0.1:7400"])
scene(cluster.update(r'INSERT DATA { <http://example.org/s> <http://example.org/note> "one\r\ntwo" }')[0] == 200, "the update failed")
notes = lambda: [row["note"] for row in cluster.select("SELECT ?note { ?s <http://example.org/note> ?note }")]
with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--no-sandbox"]).new_page()
    page.goto(cluster.url() + "/#term/http%3A%2F%2Fexample.org%2Fs")
    page.get_by_role("button", name="edit", exact=True).click()
    page.get_by_label("New value").press("Control+End")
    page.get_by_label("New value").press("!")
    page.get_by_role("button", name="Correct").click()
    scene(wait(lambda: "!" in "".join(notes()), 30), "the correction was not saved")
check(notes() == ["one\r\ntwo!"], f"one character was added, and the note is now {notes()}")
