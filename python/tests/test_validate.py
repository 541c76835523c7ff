import pytest
import rdflib
import tessera
from conftest import EXAMPLES

EX = "http://example.org/"
SHAPES, SAMPLES = EXAMPLES / "samples-shapes.ttl", EXAMPLES / "samples.ttl"


def test_a_closure_is_validated_against_shapes(closure):
    assert closure.validate(SHAPES).conforms and closure.validate(SHAPES).results().empty
    closure.extend(SAMPLES, graph=EX + "lab")
    report = closure.validate(rdflib.Graph().parse(SHAPES))
    assert not report and str(report).startswith("Results: 3.")
    results = report.results()
    assert sorted(results["focus"]) == [EX + it for it in ("sample2", "sample3", "sample4")]
    assert set(results["graph"]) == {EX + "lab"} and set(results["severity"]) == {str(rdflib.SH.Violation)}
    assert -1 in list(results["value"])
    assert len(list(report.to_rdflib().objects(None, rdflib.SH.result))) == 3
    with pytest.raises(tessera.InputError, match="sh:mincount"):
        closure.validate(rdflib.Graph().parse(data=SHAPES.read_text().replace("minCount", "mincount")))


def test_shapes_that_would_validate_nothing_are_refused(closure):
    for shapes in ([], rdflib.Graph(), SAMPLES):
        with pytest.raises(tessera.InputError, match="shape"):
            closure.validate(shapes)


def test_files_are_validated_without_rules():
    assert len(tessera.validate(SAMPLES, SHAPES).results()) == 3


def test_a_cluster_has_standing_shapes(url):
    cluster = tessera.connect(url)
    with pytest.raises(tessera.Error, match="no shapes"):
        cluster.validate()
    cluster.set_shapes(SHAPES)
    cluster.extend(SAMPLES)
    assert set(cluster.validate().results()["batch"]) == set(cluster.batches()["batch"])
