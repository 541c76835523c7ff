import pandas
import pytest
import tessera
from conftest import EXAMPLES

MAPPING = EXAMPLES / "hospital.rml.ttl"


def test_tables_become_a_release_or_a_file(url, tmp_path):
    cluster = tessera.connect(url)
    cluster.replace("x:hospital", EXAMPLES / "hospital", mapping=MAPPING)
    assert cluster.graphs().values.tolist() == [["x:hospital", 17]]
    tessera.map_tables(MAPPING, tmp_path / "first.nt", tables=EXAMPLES / "hospital", limit=1)
    assert len((tmp_path / "first.nt").read_text().splitlines()) == 6
    with pytest.raises(tessera.InputError, match="person.csv"):
        cluster.extend(tmp_path, mapping=MAPPING)


def test_the_types_that_pandas_writes_are_kept(tmp_path):
    times = pandas.to_datetime(["2024-01-02T03:04:05.000000001"])
    frame = pandas.DataFrame({"local": times, "utc": times.tz_localize("UTC"), "codes": [["007", None, "8"]]})
    frame.to_parquet(tmp_path / "a.parquet")
    (tmp_path / "mapping.ttl").write_text(
        """PREFIX rml: <http://w3id.org/rml/>
        [] rml:logicalSource [ rml:source "a.parquet" ] ; rml:subject <x:s> ; rml:predicateObjectMap [ rml:predicate <x:p> ;
            rml:objectMap [ rml:reference "local" ], [ rml:reference "utc" ], [ rml:reference "codes" ] ] ."""
    )
    tessera.map_tables(tmp_path / "mapping.ttl", tmp_path / "out.nt", tables=tmp_path)
    time = '"2024-01-02T03:04:05.000000001{}"^^<http://www.w3.org/2001/XMLSchema#dateTime>'
    objects = [line.split(" ")[2] for line in (tmp_path / "out.nt").read_text().splitlines()]
    assert objects == [time.format(""), time.format("Z"), '"007"', '"8"']
