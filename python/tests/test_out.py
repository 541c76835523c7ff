import datetime
import decimal

import duckdb
import pandas
import pytest
import rdflib
import tessera

DATA = """PREFIX : <x:> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
:a :code "00088222033" ; :count 3 ; :dose 2.50 ; :weight 7e1 ; :alive true ; :born "1950-02-01"^^xsd:date ;
   :seen "2024-01-01T01:00:00+01:00"^^xsd:dateTime ; :left "2024-01-02T03:04:05"^^xsd:dateTime .
:b :code "1" . :code <http://www.w3.org/2000/01/rdf-schema#domain> :Drug ."""
COHORT = """PREFIX : <x:> SELECT ?s ?code ?count ?dose ?weight ?alive ?born ?seen ?left { ?s :code ?code OPTIONAL {
    ?s :count ?count ; :dose ?dose ; :weight ?weight ; :alive ?alive ; :born ?born ; :seen ?seen ; :left ?left } } ORDER BY ?s"""


@pytest.fixture
def filled(closure, tmp_path):
    (tmp_path / "data.ttl").write_text(DATA)
    closure.extend(tmp_path / "data.ttl", graph="x:g")
    return closure


def test_duckdb_and_pandas_read_an_answer_with_its_types(filled, tmp_path):
    path = tmp_path / "cohort.parquet"
    filled.save(COHORT, path)
    types = [str(it) for it in duckdb.read_parquet(str(path)).types]
    assert types == "VARCHAR|VARCHAR|BIGINT|DECIMAL(38,2)|DOUBLE|BOOLEAN|DATE|TIMESTAMP WITH TIME ZONE|TIMESTAMP".split(
        "|"
    )
    frame = pandas.read_parquet(path)
    assert frame.iloc[0].tolist() == [
        *("x:a", "00088222033", 3, decimal.Decimal("2.50"), 70.0, True, datetime.date(1950, 2, 1)),
        *(pandas.Timestamp("2024-01-01T00:00Z"), pandas.Timestamp("2024-01-02T03:04:05")),
    ]
    assert frame.iloc[1].isna().tolist() == [False] * 2 + [True] * 7

    filled.save(COHORT, tmp_path / "cohort.csv")
    assert pandas.read_csv(tmp_path / "cohort.csv", dtype=str).code[0] == "00088222033"
    with pytest.raises(tessera.InputError):
        filled.save(COHORT, tmp_path / "cohort.nt")


def test_each_part_of_a_closure_is_exported(filled, tmp_path):
    filled.export(tmp_path / "mine.trig", graphs="x:*")
    assert len(rdflib.Dataset().parse(tmp_path / "mine.trig").graph(rdflib.URIRef("x:g"))) == 10
    filled.export(tmp_path / "mine.parquet", asserted=True)
    quads = duckdb.read_parquet(str(tmp_path / "mine.parquet"))
    assert quads.aggregate("count(*), min(graph), sum(integer), sum(number)").fetchall() == [(10, "x:g", 3, 75.5)]
    filled.export(tmp_path / "inferred.nt", inferred=True)
    assert len(rdflib.Graph().parse(tmp_path / "inferred.nt")) == len(filled) - 10 > 0
    for options in ({}, {"asserted": True, "canonical": True}, {"graphs": []}):
        with pytest.raises(tessera.InputError):
            filled.export(tmp_path / "all.nq", **options)
