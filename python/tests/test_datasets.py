import pytest
import tessera

IS_PATIENT = "ASK { <x:donor> a <x:Patient> }"


def test_a_dataset_is_the_closure_of_its_graphs_alone(url):
    cluster = tessera.connect(url)
    cluster.update("INSERT DATA { GRAPH <x:open> { <x:donor> <x:gave> <x:blood> } }")
    public = cluster.create_dataset("public", "x:open*", rules="rdfs")
    domain = "<x:gave> <http://www.w3.org/2000/01/rdf-schema#domain> <x:Patient>"
    cluster.update(f"INSERT DATA {{ GRAPH <x:secret> {{ {domain} }} }}")
    assert (cluster.ask(IS_PATIENT), public.ask(IS_PATIENT)) == (True, False)
    assert (list(public.graphs()["graph"]), len(public.changes())) == (["x:open"], 0)
    assert len(tessera.connect(url, dataset="public", version=2)) == 1
    assert list(cluster.datasets()["dataset"]) == ["public"]

    public.drop()
    with pytest.raises(tessera.Error, match="no dataset public"):
        public.ask(IS_PATIENT)
