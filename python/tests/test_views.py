"""A draft, a dataset or a version keeps its scope through every chain of calls, or raises."""

import warnings
from contextlib import suppress
from itertools import product
from urllib.request import urlopen

import pytest
import rdflib
import tessera

NOTES = "SELECT ?note { ?thing <x:note> ?note }"
STEPS = {"": lambda it: it, "draft": lambda it: it.draft("trial"), "dataset": lambda it: it.dataset("lab")}


def notes(view):
    return set(view.query(NOTES)["note"])


def test_every_chain_of_views_keeps_all_of_its_scope(url, tmp_path):
    live = tessera.connect(url)
    live.create_dataset("lab", "x:lab*")
    (other := tmp_path / "other.nt").write_text('<x:vial> <x:note> "other" .\n')
    for number, (is_pinned, *chain) in enumerate(product([False, True], STEPS, STEPS)):
        live.update("DROP ALL; INSERT DATA { GRAPH <x:clinic> { <x:ada> <x:note> 'clinic' } }")
        filled = live.update("INSERT DATA { GRAPH <x:lab> { <x:tube> <x:note> 'lab' } }", batch=f"lab-{number}")
        live.update("INSERT DATA { GRAPH <x:lab> { <x:tube> <x:note> 'later' } }")
        view = tessera.connect(url, version=filled["version"] if is_pinned else None)
        try:
            for step in chain:
                view = STEPS[step](view)
        except tessera.InputError:
            assert is_pinned or all(chain)
            continue

        before = notes(live)
        if "draft" in chain:
            view.update("INSERT DATA { <x:only> <x:in> <x:trial> }")
        assert notes(view) == before - {is_pinned and "later", "dataset" in chain and "clinic"}, chain
        for method, *arguments in [
            ("update", "DELETE WHERE { ?thing <x:note> ?note }"),
            ("replace", f"x:lab/{number}", other),
            ("withdraw", filled["batch"]),
        ]:
            with suppress(*[tessera.InputError] * is_pinned):
                getattr(view, method)(*arguments)
        if is_pinned or any(chain):
            with suppress(tessera.InputError):
                view.erase("<x:ada>", purge=False)
        if "draft" in chain:
            view.discard()
        if is_pinned or "draft" in chain:
            assert notes(live) == before, chain
        elif "dataset" in chain:
            assert notes(live) == {"clinic", "other"}, chain


def test_a_dataset_changes_only_its_own_graphs(url, tmp_path):
    live = tessera.connect(url)
    (file := tmp_path / "more.nt").write_text('<x:vial> <x:note> "more" .\n')
    for name in ("lab", "ward"):
        live.update(f"INSERT DATA {{ GRAPH <x:{name}> {{ <x:s> <x:note> '{name} <x:lab> .' }} }}", batch=name)
    (quads := tmp_path / "more.trig").write_text('<x:ward> { <x:bed> <x:note> "more" }')
    live.command("ingest", str(quads), "--id=quads", "--graph=x:lab")
    live.update("DELETE DATA { <x:bed> <x:note> 'more' }", batch="everywhere")
    live.update("CLEAR GRAPH <x:ward>; INSERT DATA { GRAPH <x:lab> { <x:s> <x:p> 1 } }", batch="clear")
    lab, before = live.create_dataset("lab", "x:lab*"), notes(live)
    withdrawals = [("withdraw", batch, "lab") for batch in ("ward", "quads", "everywhere", "clear")]
    (mixed := tmp_path / "mixed.trig").write_text('<x:lab> { <x:eve> <x:note> "a" } <x:ward> { <x:eve> <x:note> "b" }')
    others = [("extend", mixed), ("update", "DROP GRAPH <x:ward>"), ("command", "ingest", str(file))]
    for method, *arguments in [*withdrawals, *others, ("replace", "x:ward", file), ("extend", file)]:
        with pytest.raises(tessera.InputError, match="is not in"):
            getattr(lab, method)(*arguments)
    assert notes(live) == before
    lab.extend(file, graph="x:lab/2")
    lab.withdraw("lab")
    quads.write_text('<x:lab> { <x:tube> <x:note> "quad" }')
    lab.extend(quads)
    assert notes(lab) == {"more", "quad"}


def test_data_that_is_sent_again_doubles_no_blank_node(closure, tmp_path):
    donors, samples = (rdflib.Graph().parse(data=text) for text in ("<x:ada> a <x:Donor> .", "[] a <x:Sample> ."))
    closure.extend([donors, samples])
    closure.extend(samples)
    files = [tmp_path / day / "tubes.ttl" for day in ("monday", "tuesday")]
    for file in files:
        file.parent.mkdir()
        file.write_text("[] a <x:Tube> .")
    closure.extend(files)
    assert [len(closure.query(f"SELECT * {{ ?it a <x:{kind}> }}")) for kind in ("Sample", "Tube")] == [1, 1]


def test_an_rdflib_graph_is_written_whatever_was_sent_before(url):
    cluster = tessera.connect(url)
    fact = "<x:ann> <x:consent> <x:withdrawn> ."
    data = rdflib.Graph().parse(data=f"{fact} [] a <x:Form> .")
    for graph, write in [
        ("x:a", lambda: cluster.extend(data, graph="x:a")),
        ("x:b", lambda: cluster.replace("x:b", data, again=True)),
    ]:
        write()
        for deletion in (f"DELETE DATA {{ {fact} }}", "DELETE WHERE { ?s ?p ?o }"):
            cluster.update(deletion)
            write()
            assert len(cluster.query(f"SELECT * {{ GRAPH <{graph}> {{ ?s ?p ?o }} }}")) == 2


def test_an_unchanged_file_is_not_passed_over_in_silence(url, tmp_path):
    cluster, file = tessera.connect(url), tmp_path / "release.ttl"
    fact = "<x:sample> <x:in> <x:freezer> ."
    file.write_text(fact)
    cluster.replace("x:lab", file)
    cluster.update(f"DELETE DATA {{ {fact} }}")
    with pytest.warns(UserWarning, match="again=True"):
        cluster.replace("x:lab", file)
    assert not cluster.ask(f"ASK {{ {fact} }}")
    cluster.replace("x:lab", file, again=True)
    assert cluster.ask(f"ASK {{ {fact} }}")


def test_a_release_has_several_files_and_another_file_must_be_an_edit(url):
    cluster = tessera.connect(url)
    one, two, more = (rdflib.Graph().parse(data=f"<x:{name}> <x:is> <x:here> .") for name in ("ann", "ben", "cy"))
    cluster.replace("x:lab", [one, two])
    with pytest.raises(tessera.InputError, match="edit=True"):
        cluster.extend(more, graph="x:lab")
    cluster.extend(more, graph="x:lab", edit=True)
    assert len(cluster.query("CONSTRUCT WHERE { ?who <x:is> <x:here> }")) == 3
    assert list(cluster.sources()["source"]) == ["x:lab"]


def test_a_command_that_reads_keeps_to_the_pinned_version(url):
    live = tessera.connect(url)
    pinned = tessera.connect(url, version=live.update("INSERT DATA { <x:s> <x:note> 'early' }")["version"])
    live.update("INSERT DATA { <x:s> <x:note> 'later' }")
    for arguments in [("query", "SELECT * { ?s <x:note> ?o }"), ("export",)]:
        printed = pinned.command(*arguments)
        assert "early" in printed and "later" not in printed


def test_the_same_rdflib_graph_brings_back_nobody_who_was_erased(url):
    cluster = tessera.connect(url)
    data = rdflib.Graph().parse(data="<x:ann> <x:has> <x:gout> . <x:ben> <x:has> <x:flu> .")
    cluster.replace("x:donors", data)
    cluster.erase("<x:ann>", purge=False)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        cluster.replace("x:donors", data)
    assert not cluster.ask("ASK { <x:ann> ?p ?o }")


def test_a_routine_purge_stops_no_job_whose_graph_has_blank_nodes(url):
    cluster = tessera.connect(url)
    for _ in range(3):
        cluster.extend(rdflib.Graph().parse(data="<x:ben> <x:lives> [ <x:street> 'Elm' ] ."), graph="x:stage")
        cluster.update("MOVE <x:stage> TO <x:lab>")
        cluster.command("admin", "purge")
        assert len(cluster.query("SELECT * { GRAPH <x:lab> { ?s ?p ?o } }")) == 2


def test_a_graph_and_its_patch_are_repeated_together(url, tmp_path):
    (patch := tmp_path / "fix.rdfp").write_text("D <x:flo> <x:has> <x:gout> .\n")
    cluster, night = tessera.connect(url), [rdflib.Graph().parse(data="<x:flo> <x:has> <x:gout>, <x:flu> ."), patch]
    for _ in range(3):
        cluster.extend(night, graph="x:patched")
        assert cluster.ask("ASK { <x:flo> <x:has> <x:flu> }") and not cluster.ask("ASK { <x:flo> <x:has> <x:gout> }")
    cluster.update("DELETE DATA { <x:flo> <x:has> <x:flu> }")
    cluster.extend(night, graph="x:patched")
    assert cluster.ask("ASK { <x:flo> <x:has> <x:flu> }") and not cluster.ask("ASK { <x:flo> <x:has> <x:gout> }")


def test_erase_warns_of_a_text_that_still_has_the_name(url):
    cluster = tessera.connect(url)
    text = '<http://example.org/ben> <x:name> "Ben Okafor" . <x:vial> <x:note> "tell Ben Okafor of his gout" .'
    cluster.extend(rdflib.Graph().parse(data=text))
    with pytest.warns(UserWarning, match="tell Ben Okafor of his gout"):
        cluster.erase("<http://example.org/ben>")


def test_a_query_may_begin_with_a_byte_order_mark_and_have_a_prefix_after_a_sign(closure):
    assert closure.ask("\ufeffASK { FILTER(2>xsd:integer('1')) }")


def test_an_http_query_may_begin_with_a_byte_order_mark(url):
    with urlopen(f"{url}/sparql?query=%EF%BB%BFASK%7B%7D") as answer:
        assert b"true" in answer.read()


def test_an_rdflib_dataset_is_sent_again_whole(url):
    cluster, data = tessera.connect(url), rdflib.Dataset()
    data.parse(
        data="<x:one> { <x:f> <x:holds> 17 } <x:two> { <x:s1> <x:on> <x:f> . <x:s2> <x:on> <x:f> }", format="trig"
    )
    cluster.extend(data)
    cluster.update("DELETE DATA { <x:s1> <x:on> <x:f> }")
    cluster.update("DROP GRAPH <x:one>")
    cluster.extend(data)
    assert cluster.ask("ASK { <x:s1> <x:on> <x:f> . <x:f> <x:holds> 17 }")


def test_an_rdflib_graph_can_be_sent_again_after_its_withdrawal(url):
    cluster, data = tessera.connect(url), rdflib.Graph().parse(data="<x:door> <x:is> <x:open> .")
    for _ in range(3):
        before = set(cluster.batches().get("batch", []))
        cluster.replace("x:doors", data)
        assert cluster.ask("ASK { <x:door> <x:is> <x:open> }")
        cluster.withdraw(*set(cluster.batches()["batch"]) - before)


def test_a_dataset_refuses_quads_that_leave_out_their_graph(url, tmp_path):
    study, file = tessera.connect(url).create_dataset("study", "x:study"), tmp_path / "a.trig"
    file.write_text("<x:study> { <x:eve> <x:has> 1 } <x:eve> <x:has> 2 .")
    with pytest.raises(tessera.InputError, match="is not in"):
        study.extend(file)
    assert not tessera.connect(url).ask("ASK { <x:eve> ?p ?o }")
    file.write_text("<x:study> { <x:eve> <x:has> 1 }")
    study.extend(file)
    assert study.ask("ASK { <x:eve> <x:has> 1 }")
    study.drop()
