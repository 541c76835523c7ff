//! What is asserted and what is inferred each go out by themselves, to files and buckets, and long answers are compressed.

use std::collections::BTreeSet;
use std::io::Read;
use std::process::Command;

use tessera_testkit::bucket::Bucket;
use tessera_testkit::cluster::{Cluster, request};

use crate::{TESSERA, file, lines, refused};

const DATA: &str = r#"PREFIX : <x:> PREFIX owl: <http://www.w3.org/2002/07/owl#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
    :gave rdfs:domain :Donor . :gave owl:sameAs :donated .
    <urn:omop:a> { :ada :gave :s1, [ :note "a } \"b\"\n" ] ; owl:sameAs :lovelace ; a :Donor . :bob :gave :s2 ; :seen true }
    <urn:omop:b> { :lovelace :gave :s1 . :bob :gave :s2 ; a :Donor }
    <urn:other> { :cy :gave :s3 ; :name "Cy"@en }"#;
const QUADS: usize = 14;

fn loaded(nodes: usize) -> Cluster {
    let cluster = Cluster::start(TESSERA, nodes);
    let rules = file(
        &cluster,
        "seen.srl",
        "RULE { ?d <x:seen> true } WHERE { ?d <x:gave> <x:s2> } RULE { ?d <x:seen> true } WHERE { ?d <x:gave> <x:s3> }",
    );
    cluster.tessera(&["admin", "rules", "owl-horst", &rules]);
    cluster.tessera(&["ingest", &file(&cluster, "data.trig", DATA)]);
    cluster.tessera(&["run"]);
    cluster
}

#[test]
fn the_asserted_and_the_inferred_part_make_the_closure() {
    let cluster = loaded(3);
    cluster.tessera(&["dataset", "create", "omop", "--graphs", "urn:omop:*"]);
    let changes =
        ["INSERT DATA { <x:dee> <x:gave> <x:s3> }", "DELETE DATA { <x:bob> a <x:Donor> ; <x:seen> true }"];
    for change in changes {
        cluster.tessera(&["update", change]);
        for place in [&[][..], &["--dataset", "omop"]] {
            let export = |options: &[&str]| lines(&cluster, &[&["export"], place, options].concat());
            let (asserted, inferred) =
                (export(&["--asserted", "--format", "ntriples"]), export(&["--inferred"]));
            let stated = ["query", "--no-infer", "CONSTRUCT WHERE { ?s ?p ?o }"];
            assert_eq!(asserted, lines(&cluster, &[&stated, place].concat()));
            assert_eq!(inferred, &export(&[]) - &asserted);
            assert!(inferred.contains("<x:ada> <x:donated> <x:s1> .") == place.is_empty());
        }
    }
    let all = lines(&cluster, &["export", "--asserted"]);
    let of = |graph: &str| BTreeSet::from_iter(all.iter().filter(|it| it.contains(graph)).cloned());
    let unnamed = &all - &of("<urn:");
    for (patterns, expected) in [
        (&["urn:omop:*"][..], of("<urn:omop:")),
        (&["urn:omop:b", "urn:none"], of("<urn:omop:b")),
        (&["urn:tessera:unnamed", "urn:other"], &unnamed | &of("<urn:other")),
        (&["urn:tessera:unnamed", "urn:ot*"], &unnamed | &of("<urn:other")),
        (&["*"], all.clone()),
    ] {
        assert!(!expected.is_empty());
        assert_eq!(lines(&cluster, &[&["export", "--graphs"], patterns].concat()), expected, "{patterns:?}");
    }
    assert_eq!(lines(&cluster, &["export", "--dataset", "omop", "--graphs", "urn:o*"]), of("<urn:omop:"));
    refused(&cluster, &["export", "--graphs", "no iri"], 2, "neither the IRI");
    refused(&cluster, &["export", "--format", "trig"], 2, "--asserted");
    assert_eq!(cluster.get(0, "/versions/latest/triples?graphs=urn:other").status, 400);
}

#[test]
fn a_dump_loads_into_tessera_jena_and_oxigraph() {
    let cluster = loaded(1);
    let described = |cluster: &Cluster| {
        let graphs = lines(cluster, &["graphs", "--json"]);
        (
            cluster.send(0, "POST", "/versions/1/verify", "", "").json()["fingerprint"]
                .as_str()
                .unwrap()
                .to_owned(),
            graphs,
        )
    };
    let files = ["dump.nq", "dump.trig"].map(|name| file(&cluster, name, ""));
    for dump in &files {
        cluster.tessera(&["export", "--asserted", "-o", dump]);
        let other = Cluster::start(TESSERA, 1);
        other.tessera(&[
            "admin",
            "rules",
            "owl-horst",
            cluster.directory().join("seen.srl").to_str().unwrap(),
        ]);
        other.tessera(&["ingest", dump]);
        other.tessera(&["run"]);
        assert_eq!(described(&other), described(&cluster));
    }
    let (Some(python), Some(jars)) = (tessera_testkit::python(), tessera_testkit::jena()) else { return };
    let (mut oxigraph, mut jena) = (Command::new(python), Command::new("java"));
    oxigraph
        .args(["-c", "import sys, pyoxigraph as o\nfor f in sys.argv[1:]: print(len(set(o.parse(path=f))))"]);
    jena.arg("-cp")
        .arg(jars.join("*"))
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/exchange/CountWithJena.java"));
    for reader in [&mut oxigraph, &mut jena] {
        let output = reader.args(&files).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stdout), format!("{QUADS}\n{QUADS}\n"), "{output:?}");
    }
}

/// About 20 MB that do not shrink to nothing.
fn with_many_triples() -> Cluster {
    let cluster = Cluster::start(TESSERA, 1);
    let noise = |it: u64| format!("{:x}", xxhash_rust::xxh3::xxh3_128(&it.to_le_bytes())).repeat(30);
    let text = String::from_iter((0..20_000).map(|it| format!("<x:{it}> <x:p> \"{}\" .\n", noise(it))));
    cluster.tessera(&["ingest", &file(&cluster, "many.nt", text)]);
    cluster.tessera(&["run"]);
    cluster
}

#[test]
fn an_object_in_a_bucket_appears_only_when_it_is_whole() {
    let (Some(bucket), mut cluster) = (Bucket::start(), with_many_triples()) else { return };
    cluster.environment.extend(bucket.environment());
    let listed = || request("GET", &bucket.ports.url(0, "/bucket?list-type=2"), &[], &[]).text;
    cluster.tessera(&["export", "--asserted", "-o", "s3://bucket/out/all.nq"]);
    cluster.tessera(&["query", "SELECT * { ?s ?p ?o }", "-o", "s3://bucket/out/answer.parquet"]);
    let bytes = cluster.tessera(&["export", "--asserted"]).len();
    assert!(listed().contains(&format!("<Size>{bytes}</Size>")) && listed().contains("out/answer.parquet"));

    refused(&cluster, &["export", "-o", "s3://missing/all.nt"], 1, "missing");
    refused(&cluster, &["export", "-o", "s3://bucket/"], 2, "s3://BUCKET/NAME");
    refused(&cluster, &["export", "-o", "s3://bucket/a.parquet.gz"], 2, "compressed already");
    refused(&cluster, &["query", "SELECT * {}", "-o", "s3://bucket/a.parquet"], 1, "needs a column");
    assert_eq!(listed().matches("<Key>").count(), 2);
}

#[test]
fn a_long_answer_is_compressed_for_those_who_accept_that() {
    let (Some(curl), cluster) = (tessera_testkit::program("curl"), with_many_triples()) else { return };
    let get = |path: &str, accepted: &str| {
        let mut command = Command::new(&curl);
        command.args([
            "-sSf",
            "-w",
            "%{stderr}%header{content-encoding}",
            "-H",
            &format!("Accept-Encoding: {accepted}"),
        ]);
        let output = command.arg(cluster.url(0, path)).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let encoding = String::from_utf8(output.stderr).unwrap();
        let (mut text, compression) = (String::new(), tessera_rdf::Compression::from_encoding(&encoding));
        compression
            .unwrap_or(tessera_rdf::Compression::None)
            .unpack(&output.stdout[..])
            .read_to_string(&mut text)
            .unwrap();
        (encoding, BTreeSet::from_iter(text.lines().map(str::to_owned)), output.stdout.len())
    };
    for path in ["/versions/1/triples", "/store?default", "/sparql?query=SELECT*%7B?s?p?o%7DLIMIT%2099"] {
        let (_, plain, plain_bytes) = get(path, "identity");
        for (accepted, encoding) in [("gzip, deflate", "gzip"), ("gzip, zstd", "zstd"), ("zstd;q=0, br", "")]
        {
            let (named, lines, bytes) = get(path, accepted);
            assert!(
                named == encoding && lines == plain && (bytes * 5 < plain_bytes) != encoding.is_empty(),
                "{path} {accepted}"
            );
        }
    }
    assert!(get("/store?default", "identity").1 == lines(&cluster, &["export"]), "a large graph is exported");
    let known = cluster.get(0, "/store?default").headers["etag"].clone();
    let again =
        request("GET", &cluster.url(0, "/store?default"), &[("If-None-Match", known.to_str().unwrap())], &[]);
    assert_eq!(again.status, 304);
    assert_eq!(get("/sparql?query=ASK%7B%7D", "gzip").0, "");
    assert!(lines(&cluster, &["export", "--compress=true"]) == lines(&cluster, &["export"]));
}
