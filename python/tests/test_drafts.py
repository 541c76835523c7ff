from datetime import datetime, timedelta

import pytest
import rdflib
import tessera

ANY = "ASK { ?s <x:p> ?o }"


def test_a_draft_is_seen_only_through_itself_until_it_is_published(url):
    cluster = tessera.connect(url)
    assert cluster.protect("x:genes") == ["x:genes"]
    genes = rdflib.Graph().parse(data="<x:a> <x:p> <x:b> .", format="nt")
    with pytest.raises(tessera.Error, match="protected"):
        cluster.extend(genes, graph="x:genes")
    night = cluster.draft("night")
    night.extend(genes, graph="x:genes")
    assert night.update("INSERT { ?o <x:p> ?s } WHERE { ?s <x:p> ?o }")["added"] == 1
    assert (night.ask(ANY), cluster.ask(ANY), list(night.changes()["added"])) == (True, False, [True, True])
    assert list(cluster.drafts()["draft"]) == ["night"]
    with pytest.raises(tessera.InputError):
        night.erase("<x:a>")

    record = night.publish(if_version=0)
    cluster.tag("release")
    cluster.draft("other").update("DELETE WHERE { ?s ?p ?o }")
    cluster.draft("other").discard()
    cluster.update("INSERT DATA { <x:c> <x:p> <x:d> }")
    then = datetime.fromisoformat(record["published_at"].replace("Z", "+00:00"))
    assert [len(it) for it in (tessera.connect(url, version="release"), tessera.connect(url, at=then), cluster)] == [
        2,
        2,
        3,
    ]
    assert cluster.tags() == {"release": 1}


def test_a_night_meets_a_limit_and_a_correction(url):
    cluster = tessera.connect(url)

    def lab(*ages):
        return rdflib.Graph().parse(data="".join(f"<x:ann> <x:age> {age} ." for age in ages), format="ttl")

    limits = cluster.expect("x:lab", max_loss_percent=5, every=timedelta(hours=26))
    assert limits["x:lab"]["every_seconds"] == 26 * 3600
    cluster.replace("x:lab", lab(7, 8))
    with pytest.raises(tessera.InputError, match="may lose 5%"):
        cluster.replace("x:lab", lab(7))
    cluster.update("DELETE DATA { GRAPH <x:lab> { <x:ann> <x:age> 7 } }", batch="age", reason="- a slip")
    night = cluster.draft("night")
    night.replace("x:lab", lab(8, 9))
    listed = night.corrections()
    assert (list(listed["state"]), list(listed["reason"])) == (["conflict"], ["- a slip"])
    night.retire("age")
    night.publish()
    assert cluster.corrections().empty
