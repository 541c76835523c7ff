"""What is asked of a closure here is asked of one in this process and of one on a cluster."""

import datetime
import gzip
import json
import subprocess
import warnings
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

import nbclient
import nbformat
import pytest
import rdflib
from conftest import COMMAND, EXAMPLES, RULES
from rdflib.compare import isomorphic

import tessera

EX = rdflib.Namespace("http://example.org/")
DRUGS = EXAMPLES / "drugs.ttl"


def turtle(text: str) -> rdflib.Graph:
    return rdflib.Graph().parse(data=f"@prefix : <{EX}> . @prefix xsd: <{rdflib.XSD}> . {text}", format="turtle")


def test_query_explain_extend_and_export(closure: tessera.Closure, tmp_path: Path) -> None:
    treatments = f"SELECT * {{ ?drug <{EX.mayTreat}> ?disease }} ORDER BY ?drug"
    assert len(closure) == 0 and list(closure.query(treatments).columns) == ["drug", "disease"]
    closure.extend(DRUGS)
    assert closure.query(treatments).values.tolist() == [[str(EX[it]), str(EX.cml)] for it in ("glivec", "imatinib")]
    assert closure.query(treatments, infer=False).empty
    assert closure.ask(f"ASK {{ <{EX.glivec}> a <{EX.Drug}> }}") and not closure.ask("ASK { ?s ?s ?s }")

    proof = closure.explain(EX.imatinib, str(EX.mayTreat), f"<{EX.cml}>")
    assert proof.rule == "repurposing" and len(proof.premises) == 3
    assert len(proof.asserted()) == 5 and str(proof).count("\n") == 7
    assert closure.explain(":imatinib", "rdf:type", EX.Drug).rule == "rdfs2"

    more = tmp_path / "more.nt"
    more.write_text(f"<{EX.dasatinib}> <{EX.inhibits}> <{EX['bcr-abl-kinase']}> .\n")
    closure.extend([more])
    assert len(closure.query(treatments)) == 3
    closure.export(tmp_path / "closure.nt.gz")
    exported = sorted(gzip.decompress((tmp_path / "closure.nt.gz").read_bytes()).splitlines())
    reference: list[str | Path] = [COMMAND, "reference", DRUGS, more, *(f"--rules={name}" for name in RULES)]
    assert exported == sorted(subprocess.check_output(reference).removesuffix(b"# end\n").splitlines())
    assert len(closure) == len(exported) == len(closure.to_rdflib()) > len(closure.to_rdflib(canonical=True))


def test_terms_come_back_as_they_went_in(closure: tessera.Closure) -> None:
    awkward = 'a\t"b" \\ {c}\r\n\u2028\x85\x01 é😀 .'
    values = [
        (json.dumps(awkward, ensure_ascii=False), awkward),
        ('"chat"@fr', "chat"),
        ('""', ""),
        ("9007199254740993", 9007199254740993),
        ("1.5", Decimal("1.5")),
        ("1e3", 1000.0),
        ("true", True),
        ('"2020-02-29"^^xsd:date', datetime.date(2020, 2, 29)),
        ('"x"^^:unknown', "x"),
        (":a", str(EX.a)),
    ]
    graph = turtle("".join(f":s :p{index} {term} ." for index, (term, _) in enumerate(values)) + "[] :q [] .")
    closure.extend(graph)
    answer = closure.query(f"SELECT ?o ?unbound {{ <{EX.s}> ?p ?o }} ORDER BY ?p")
    assert [(it, type(it)) for it in answer.o] == [(value, type(value)) for _, value in values]
    assert answer.unbound.isna().all()
    with_gap = closure.query(f"SELECT ?o {{ {{}} UNION {{ ?s <{EX.p3}> ?o }} }} ORDER BY ?o")
    assert with_gap.o.tolist() == [None, 9007199254740993]
    assert closure.query("SELECT * {}").shape == (1, 0)
    assert isomorphic(closure.to_rdflib(), graph)

    raw = closure.query("SELECT * { ?s ?p ?o }", raw=True).values.tolist()
    assert len(closure.query("CONSTRUCT WHERE { ?s ?p ?o }").object) == len(raw) == len(graph)
    for triple in [*raw, *graph.triples((EX.s, None, None))]:
        assert closure.explain(*triple).rule is None


def test_what_python_has_no_value_for_is_not_altered(closure: tessera.Closure, tmp_path: Path) -> None:
    typed = [("1_0", "integer"), ("2020-01-01+05:00", "date"), ("2020-01-01T10:00:00.0000001Z", "dateTime")]
    typed += [("2020-W01-1", "date"), ("a  b", "token"), ("a b", "token"), ("infinity", "double")]
    lines = [f'<e:s> <e:p> "{text}"^^<{rdflib.XSD[datatype]}> .\n' for text, datatype in typed]
    (tmp_path / "values.nt").write_text("".join(lines))
    closure.extend(tmp_path / "values.nt")
    assert sorted(closure.query("SELECT ?o { ?s ?p ?o }").o) == [text for text, _ in typed]
    assert sorted(closure.to_rdflib().serialize(format="nt").splitlines(keepends=True)) == lines


def test_a_value_is_converted_only_if_its_datatype_has_that_spelling(closure: tessera.Closure, tmp_path: Path) -> None:
    cases = [
        ("integer", "+1", ["\u00a01"]),
        ("decimal", "-.5", ["1e3", "INF", "NaN"]),
        ("double", "1.E-3", ["\u00a01"]),
        ("date", "2020-01-01", ["2020-01-01T10:00:00"]),
        ("dateTime", "2020-01-01T10:00:00.1234560-14:00", ["2020-01-01", "2020-01-01T10:00:00,1234567"]),
        ("time", "10:00:00.5Z", ["10:00:00+05", "10:00:00+23:00", "10:00:00+05:30:15"]),
        ("duration", "-P1Y2M3DT4H5M6.7S", ["P1W", "PT", "P1DT", "PT0.5H", "PT86399999999.999999S"]),
        ("dayTimeDuration", "PT1M7999999999.999999S", ["P1M", "PT8999999999.999999S"]),
        ("yearMonthDuration", "P1M", ["P1D"]),
        ("base64Binary", "YWJj YQ==", ["Y!Q==", "YR==", "YQ==YQ=="]),
    ]
    lines = (f'<e:s> <e:{kind}> "{text}"^^<{rdflib.XSD[kind]}> .\n' for kind, good, bad in cases for text in [good, *bad])
    (tmp_path / "values.nt").write_text("".join(lines), encoding="utf-8")
    closure.extend(tmp_path / "values.nt")
    for kind, _, bad in cases:
        values = closure.query(f"SELECT ?o {{ <e:s> <e:{kind}> ?o }}").o
        assert sorted(value for value in values if isinstance(value, str)) == sorted(bad)


def test_a_value_from_a_frame_is_explained_however_it_was_written(closure: tessera.Closure, tmp_path: Path) -> None:
    values = '"2020-01-01T10:00:00Z"^^xsd:dateTime, "7"^^xsd:int, 1.5e0, "NaN"^^xsd:float, "1"^^xsd:boolean'
    (tmp_path / "values.ttl").write_text(f"@prefix xsd: <{rdflib.XSD}> . @prefix : <{EX}> . :s :p {values} . [] :q 007 .")
    closure.extend(tmp_path / "values.ttl")
    for triple in closure.query("SELECT ?s ?p ?o { ?s ?p ?o }").itertuples(index=False):
        assert closure.explain(*triple).rule is None
    assert closure.explain(":s", ":p", 7).rule is None
    for absent in (8, 1, rdflib.Literal(7)):
        with pytest.raises(tessera.InputError, match="does not hold"):
            closure.explain(EX.s, EX.p, absent)


def test_rules_negate_count_and_compute() -> None:
    closure = tessera.reason(EXAMPLES / "biobank.ttl", rules=["owl-horst", str(EXAMPLES / "biobank.srl")])
    proof = closure.explain(EX.ada, EX.usableSamples, rdflib.Literal(2))
    assert proof.conditions[0].startswith("counted: ?n = COUNT(*) = 2") and "  # absent: " in str(proof)
    closure.extend(turtle(f"<{EX['patient-17']}> <{EX.withdrewConsent}> true ."))
    assert not closure.ask(f"ASK {{ ?sample a <{EX.Usable}> }}")


def test_blank_nodes_belong_to_their_files(closure: tessera.Closure, tmp_path: Path) -> None:
    for name in ("a", "b"):
        (tmp_path / f"{name}.nt").write_text("_:x <e:p> <e:o> .\n")
        closure.extend(tmp_path / f"{name}.nt")
    assert len(closure) == 2


def test_graphs_are_kept(closure: tessera.Closure) -> None:
    closure.extend(rdflib.Dataset().parse(data="<e:a> <e:p> 1 . <e:g> { <e:b> <e:p> 2 }", format="trig"))
    closure.extend(turtle("<e:c> <e:p> 3 ."), graph="e:h")
    named = closure.query("SELECT ?g ?o { GRAPH ?g { ?s ?p ?o } FILTER (?o > 1) } ORDER BY ?o")
    assert named.values.tolist() == [["e:g", 2], ["e:h", 3]] and len(closure) == 3
    assert closure.explain("<e:a>", "<e:p>", rdflib.Literal(1)).graphs == [None]
    assert closure.explain("<e:b>", "<e:p>", named["o"][0]).graphs == ["e:g"]


def test_a_conjunctive_graph_has_an_unnamed_one(closure: tessera.Closure) -> None:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", DeprecationWarning)
        data = rdflib.ConjunctiveGraph()
    data.add((EX.a, EX.p, EX.b))
    data.get_context(EX.own).add((EX.a, EX.p, EX.c))
    closure.extend(data, graph=EX.wanted)
    found = closure.query("SELECT ?g { GRAPH ?g { ?s ?p ?o } } ORDER BY ?o")
    assert found.g.tolist() == [str(EX.wanted), str(EX.own)]


def test_a_file_is_read_once_unless_it_has_changed(closure: tessera.Closure, tmp_path: Path) -> None:
    (tmp_path / "catalog-v001.xml").write_text('<catalog><uri name="e:core" uri="core.nt"/></catalog>')
    (tmp_path / "core.nt").write_text("_:x <e:p> <e:o> .\n")
    for name in ("a", "b"):
        (tmp_path / f"{name}.owl").write_text(f"Ontology(<e:{name}> Import(<e:core>))")
    for name in ("a.owl", "b.owl", "core.nt"):
        closure.extend(tmp_path / name)
        assert len(closure.query("SELECT * { ?s <e:p> ?o }")) == 1
    (tmp_path / "core.nt").write_text("_:x <e:p> <e:other> .\n")
    closure.extend(tmp_path / "a.owl")
    assert len(closure.query("SELECT * { ?s <e:p> ?o }")) == 2


def test_imports_are_followed_or_warned_of(closure: tessera.Closure, tmp_path: Path) -> None:
    (tmp_path / "a.owl").write_text("Ontology(<e:a> Import(<e:b>) Import(<e:lost>) ClassAssertion(<e:A> <e:x>))")
    (tmp_path / "b.owl").write_text("Ontology(<e:b> SubClassOf(<e:A> <e:B>))")
    (tmp_path / "catalog-v001.xml").write_text('<catalog><uri name="e:b" uri="b.owl"/></catalog>')
    closure.extend(tmp_path / "a.owl", imports=False)
    assert not closure.ask("ASK { <e:x> a <e:B> }")
    with pytest.warns(UserWarning, match="e:lost"):
        closure.extend(tmp_path / "a.owl")
    assert closure.ask("ASK { <e:x> a <e:B> }")


def test_an_import_from_another_folder_needs_that_to_be_named(closure: tessera.Closure, tmp_path: Path) -> None:
    (tmp_path / "edit").mkdir()
    (tmp_path / "edit/a.owl").write_text("Ontology(<e:a> Import(<e:b>))")
    (tmp_path / "edit/catalog-v001.xml").write_text('<catalog><uri name="e:b" uri="../b.owl"/></catalog>')
    (tmp_path / "b.owl").write_text("Ontology(<e:b> SubClassOf(<e:A> <e:B>))")
    with pytest.raises(tessera.InputError, match="outside"):
        closure.extend(tmp_path / "edit/a.owl")
    closure.extend(tmp_path / "edit/a.owl", imports=tmp_path)
    assert closure.ask("ASK { <e:A> rdfs:subClassOf <e:B> }")


def test_erasing_what_is_not_there_fails(url: str) -> None:
    with pytest.raises(tessera.InputError, match="no batch has a triple with <e:misspelt>.*Nothing was erased"):
        tessera.connect(url).erase("<e:misspelt>")


def test_mistakes_are_named_and_change_nothing(closure: tessera.Closure, tmp_path: Path) -> None:
    (tmp_path / "bad.nt").write_text("<e:s> <e:p> <e:o> .\noops\n")
    mistakes: dict[str, Callable[[], object]] = {
        "bad.nt:2": lambda: closure.extend(tmp_path / "bad.nt"),
        "cannot open": lambda: closure.extend("missing.ttl"),
        "error at 1": lambda: closure.query("SELECT oops"),
        "no ASK": lambda: closure.ask("SELECT * {}"),
        "does not hold": lambda: closure.explain(EX.a, EX.b, EX.c),
        "not known": lambda: closure.explain("no:a", EX.b, EX.c),
        "nonsense": lambda: tessera.reason(DRUGS, rules="nonsense"),
    }
    for message, mistake in mistakes.items():
        with pytest.raises(tessera.InputError, match=message):
            mistake()
    assert len(closure) == 0


def test_two_years_of_birth_are_a_contradiction() -> None:
    donor = turtle(f":born a <{rdflib.OWL.FunctionalProperty}> . :donor :born 1970, 1971 .")
    closure = tessera.reason(donor, rules=["owl-horst", "datatypes"])
    assert len(closure.explain(EX.donor, "<urn:tessera:violates>", "<urn:tessera:dt-diff>").asserted()) == 3


def test_a_proof_about_classes_is_in_axioms() -> None:
    classes = turtle(f":A <{rdflib.RDFS.subClassOf}> :B . :B <{rdflib.RDFS.subClassOf}> :C .")
    proof = tessera.reason(classes, rules="owl-el").explain(EX.A, "rdfs:subClassOf", EX.C)
    assert len(proof.axioms) == 2 and f"  <{EX.A}> SubClassOf <{EX.B}>" in str(proof).splitlines()


def test_a_version_stays_as_it_was(url: str) -> None:
    cluster = tessera.connect([url])
    for number in (1, 2, 2):
        cluster.extend(turtle(f":s :p {number}, 0 ."))
    assert (len(tessera.connect(url, version=1)), len(cluster)) == (2, 3)
    assert cluster.command("batches").count("rdflib-0") == 2
    with pytest.raises(tessera.InputError, match="never changes"):
        tessera.connect(url, version=1).extend(DRUGS)


def test_merged_things_are_counted_once_in_the_canonical_form(closure: tessera.Closure) -> None:
    closure.extend(turtle(f":a a :Donor ; <{rdflib.OWL.sameAs}> :b ."))
    count = f"SELECT (COUNT(*) AS ?n) {{ ?donor a <{EX.Donor}> }}"
    assert [closure.query(count, canonical=canonical).n[0] for canonical in (False, True)] == [2, 1]
    assert not closure.ask(f"ASK {{ <{EX.b}> a <{EX.Donor}> }}", canonical=True)
    with pytest.raises(tessera.InputError, match="no cliques"):
        closure.query(count, infer=False, canonical=True)


def test_a_publishers_patch_leaves_the_corrections(url: str, tmp_path: Path) -> None:
    cluster, patch = tessera.connect(url), tmp_path / "night.rdfp"
    cluster.replace(EX.g, turtle(":s :p 1, 2 ."))
    cluster.update(f"DELETE DATA {{ GRAPH <{EX.g}> {{ <{EX.s}> <{EX.p}> 3 }} }}")
    rows = [("D", 1), ("A", 3), ("A", 4)]
    patch.write_text("".join(f'{code} <{EX.s}> <{EX.p}> "{n}"^^<{rdflib.XSD.integer}> .\n' for code, n in rows))
    cluster.patch(EX.g, patch)
    assert cluster.query("SELECT ?o { ?s ?p ?o } ORDER BY ?o").o.tolist() == [2, 4]


def test_a_release_of_quads_replaces_all_graphs_of_its_source(url: str, tmp_path: Path) -> None:
    cluster = tessera.connect(url)

    def release(*graphs: str, again: bool = False) -> list[str]:
        files = [tmp_path / f"{graph}.nq" for graph in graphs]
        for graph, file in zip(graphs, files, strict=True):
            file.write_text(f'<x:s> <x:p> "{graph}" <x:{graph}> .\n')
        cluster.release("lab", files, again=again)
        return cluster.query("SELECT ?o { GRAPH ?g { <x:s> <x:p> ?o } } ORDER BY ?o").o.tolist()

    assert release("a", "b") == ["a", "b"]
    cluster.update('INSERT DATA { GRAPH <x:b> { <x:s> <x:p> "edit" } }')
    assert release("b", "c") == ["b", "c", "edit"]
    assert release("b", "c", again=True) == ["b", "c"]
    with pytest.raises(tessera.InputError, match="no file"):
        release()


def test_a_cluster_is_edited(url: str) -> None:
    cluster = tessera.connect(url)
    for number in (1, 2, 1):
        cluster.replace(EX.g, turtle(f":s :p {number}, 0 ."))
        assert cluster.query("SELECT ?o { ?s ?p ?o } ORDER BY ?o").o.tolist() == [0, number]
    assert cluster.changes()[["object", "added"]].values.tolist() == [[2, False], [1, True]]
    assert cluster.changes(since=1).empty and cluster.graphs().values.tolist() == [[str(EX.g), 2]]
    with pytest.raises(tessera.InputError, match="empty rdflib.Graph"):
        cluster.replace(EX.g, [])
    with pytest.raises(tessera.InputError, match="under a tenth"):
        cluster.replace(EX.g, rdflib.Graph())

    with pytest.raises(tessera.Error, match="412"):
        cluster.update("CLEAR ALL", if_version=0)
    done = cluster.update("DELETE WHERE { ?s ?p 0 }", if_version=cluster.status()["version"])
    assert (done["deleted"], len(cluster)) == (1, 1)
    cluster.withdraw(done["batch"])
    assert len(cluster) == 2 and cluster.batches().kind.tolist() == ["replace"] * 3 + ["patch"]
    copy, since = cluster.to_rdflib(), cluster.status()["version"]
    cluster.erase(EX.s)
    late = cluster.changes(since, copy=copy).sort_values("object")
    assert late[["object", "added"]].values.tolist() == [[0, False], [1, False]]
    assert len(cluster) == 0
    with pytest.warns(UserWarning, match="1 triples about erased"):
        cluster.replace(EX.g, turtle(":s :p 3 . :t :p 3 ."))
    assert len(cluster) == 1
    cluster.replace(EX.g, rdflib.Graph(), force=True)
    assert len(cluster) == 0


def test_a_proof_may_be_deeper_than_the_stack() -> None:
    step = '{"triple":"<e:s> <e:p> \\"}{\\" .",'
    leaf = step + '"batch":"b","graphs":[null]}'
    proof = tessera.Proof.from_json((step + f'"rule":"r","premises":[{leaf},') * 2000 + leaf + "]}" * 2000)
    assert str(proof).splitlines()[-1] == "  " * 2000 + '<e:s> <e:p> "}{" .  # in batch b'


def test_a_relative_iri_has_the_base_that_it_has_on_a_cluster() -> None:
    closure = tessera.reason(turtle(":s :p 1 ."))
    assert closure.ask('ASK { FILTER(IRI("b") = <http://tessera.invalid/b>) }')


def test_no_query_is_deeper_than_the_stack() -> None:
    closure = tessera.reason(turtle(":s :p 1 ."))
    for start, part in [("FILTER(", "("), ("FILTER(1", "+1"), ("", "{"), ("?s a", "[a")]:
        with pytest.raises(tessera.Error, match="nests too deeply"):
            closure.query("ASK {" + start + part * 400_000)


def test_the_notebook_runs() -> None:
    notebook = nbformat.read(EXAMPLES / "drugs.ipynb", as_version=4)  # type: ignore[no-untyped-call]
    nbclient.NotebookClient(notebook, resources={"metadata": {"path": EXAMPLES}}).execute()
    assert "dasatinib" in json.dumps([cell.get("outputs") for cell in notebook.cells])
