//! `explain` and `verify` against real nodes.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tessera_catalog::{FileCommand, FileId, NewFile, Purpose};
use tessera_consensus::Consensus;
use tessera_node::files::FileStore;
use tessera_peer::{Network, offset_port};
use tessera_store::{Entry, Flags, Order, Reader, Segment, Span};
use tessera_testkit::cluster::{Cluster, retried};

const TESSERA: &str = env!("CARGO_BIN_EXE_tessera");
const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
const SCHEMA: &str = "<x:Gene> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:Locus> .";
const INSTANCE: &str = "<x:tp53> <http://www.w3.org/1999/02/22-rdf-syntax-ns#type> <x:Gene> .";
const LINK: &str = "<x:tp53> <http://www.w3.org/2002/07/owl#sameAs> <x:p53> .";
const EXPLAIN: &str = "/explain?s=%3Cx:s%3E&p=%3Cx:p%3E&o=%3Cx:o%3E";

/// Restarts the node after the run, so that the peak is not the run's.
fn peak_after_a_run(cluster: &mut Cluster) -> u64 {
    cluster.tessera(&["run"]);
    cluster.kill(0);
    cluster.start_all();
    cluster.wait_ready();
    cluster.peak_memory_bytes(0)
}

fn publish(cluster: &Cluster, batches: &[(&str, &str)]) {
    for (id, text) in batches {
        assert!(matches!(retried(|| cluster.put_batch(0, id, text)).status, 200 | 201));
    }
    cluster.tessera(&["run"]);
}

#[test]
fn a_proof_goes_down_to_the_batches_of_its_version() {
    let mut cluster = Cluster::start(TESSERA, 3);
    publish(&cluster, &[("schema", SCHEMA), ("genes", INSTANCE)]);
    publish(&cluster, &[("links", LINK), ("again", INSTANCE)]);
    let explain = |cluster: &Cluster, subject: &str, more: &str| {
        let query = format!("s={subject}&p={TYPE}&o=<x:Locus>{more}");
        let query = query.replace('<', "%3C").replace('>', "%3E").replace('#', "%23");
        retried(|| cluster.get(1, &format!("/explain?{query}")))
    };
    let proof = json!({"triple": format!("<x:p53> {TYPE} <x:Locus> ."), "rule": "eq-rep-s", "premises": [
        {"triple": LINK, "batch": "links", "graphs": [null]},
        {"triple": format!("<x:tp53> {TYPE} <x:Locus> ."), "rule": "rdfs9", "premises": [
            {"triple": SCHEMA, "batch": "schema", "graphs": [null]},
            {"triple": INSTANCE, "batch": "genes", "graphs": [null]},
        ]},
    ]});
    assert_eq!(explain(&cluster, "<x:p53>", "").json(), proof);
    for (subject, more, status) in [("<x:p53>", "&version=1", 404), ("<x:Gene>", "", 404), ("p53", "", 400)] {
        assert_eq!(explain(&cluster, subject, more).status, status, "{subject}{more}");
    }

    cluster.tessera(&["withdraw", "genes"]);
    publish(&cluster, &[]);
    assert_eq!(explain(&cluster, "<x:p53>", "&version=2").json(), proof);
    cluster.kill(2);
    let text = cluster.tessera(&["explain", "<x:tp53>", TYPE, "<x:Locus>"]);
    let lines = [
        format!("<x:tp53> {TYPE} <x:Locus> .  # by rdfs9"),
        format!("  {SCHEMA}  # in batch schema"),
        format!("  {INSTANCE}  # in batch again"),
    ];
    assert_eq!(text.lines().collect::<Vec<_>>(), lines);
}

#[test]
fn the_graphs_that_a_triple_has_left_take_no_memory_when_its_batches_are_sought() {
    let (mut cluster, long) = (Cluster::start(TESSERA, 1), "g".repeat(240));
    for batch in 0..40 {
        let quads = (0..10_000).map(|number| format!("<x:s> <x:p> <x:o> <x:{long}{batch}-{number}> .\n"));
        let (path, quads) = (format!("/batches/{batch}"), String::from_iter(quads));
        assert!(retried(|| cluster.send(0, "PUT", &path, "application/n-quads", &quads)).status < 300);
    }
    let update = "DELETE DATA { <x:s> <x:p> <x:o> }";
    assert!(retried(|| cluster.send(0, "POST", "/sparql", "application/sparql-update", update)).status < 300);
    let quad = "<x:s> <x:p> <x:o> <x:\u{e9}> .";
    assert!(retried(|| cluster.send(0, "PUT", "/batches/last", "application/n-quads", quad)).status < 300);
    let before = peak_after_a_run(&mut cluster);
    let proof = retried(|| cluster.get(0, EXPLAIN)).json();
    assert_eq!(proof, json!({"triple": "<x:s> <x:p> <x:o> .", "batch": "last", "graphs": ["x:\u{e9}"]}));
    let terms = r#"["<x:s>"]"#;
    let found = retried(|| cluster.send(0, "POST", "/admin/mentions", "application/json", terms)).json();
    assert_eq!(found["batches"].as_array().map(Vec::len), Some(41), "{found}");
    let grown = (cluster.peak_memory_bytes(0) - before) >> 20;
    assert!(grown < 100, "{grown} MiB");
}

#[test]
fn many_proofs_with_many_graphs_take_turns() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let quads = String::from_iter((0..150_000).map(|number| format!("<x:s> <x:p> <x:o> <x:{number}> .\n")));
    assert!(retried(|| cluster.send(0, "PUT", "/batches/all", "application/n-quads", &quads)).status < 300);
    let before = peak_after_a_run(&mut cluster);
    std::thread::scope(|threads| {
        for _ in 0..8 {
            threads.spawn(|| assert!(matches!(cluster.get(0, EXPLAIN).status, 200 | 503)));
        }
    });
    assert_eq!(retried(|| cluster.get(0, EXPLAIN)).json()["batch"], "all");
    let grown = (cluster.peak_memory_bytes(0) - before) >> 20;
    assert!(grown < 300, "{grown} MiB");
}

#[test]
fn explain_understands_a_name_or_says_that_it_does_not() {
    let cluster = Cluster::start(TESSERA, 1);
    let obo = "http://purl.obolibrary.org/obo/";
    let fact = SCHEMA.replace("x:Gene", &format!("{obo}OBI_0000655")).replace("x:Locus", "http://e/Material");
    let file = cluster.directory().join("names.ttl");
    fs::write(&file, "@prefix mine: <http://e/> . mine:Material <http://www.w3.org/2000/01/rdf-schema#label> 'Some stuff' .").unwrap();
    cluster.tessera(&["ingest", file.to_str().unwrap()]);
    publish(&cluster, &[("obi", &fact)]);
    let found = cluster.tessera(&["search", "STUF", "some"]);
    assert!(found.contains("mine:Material") && found.contains("rdfs:label"), "{found}");
    // (the object and any options, the exit status, what is said)
    let cases = [
        ("http://e/Material", 0, "in batch obi"),
        ("e:Material --prefix e=http://e/", 0, "in batch obi"),
        ("mine:Material", 0, "in batch obi"),
        ("e:Material", 2, "write the whole IRI between < and >. `tessera explain` also takes --prefix e=IRI"),
        ("Material", 2, "is not a term"),
        ("mine:Other", 2, "<http://e/Other> does not hold"),
        ("urn:x:Other", 2, "<urn:x:Other> does not hold"),
        ("-7", 2, r#""-7"^^<http://www.w3.org/2001/XMLSchema#integer> does not hold"#),
    ];
    for (object, status, said) in cases {
        let arguments = format!("explain OBI:0000655 rdfs:subClassOf {object}");
        let output = cluster.command(&Vec::from_iter(arguments.split(' '))).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.code() == Some(status) && text.contains(said), "{object}: {text}");
    }
}

#[test]
fn verify_prints_the_fingerprint_that_the_reference_does() {
    let cluster = Cluster::start(TESSERA, 3);
    assert_eq!(cluster.tessera(&["verify"]).trim(), "0".repeat(32));
    let mut reference = vec!["reference".to_owned(), "--fingerprint".to_owned()];
    for night in ["0", "1"] {
        let file = cluster.directory().join(format!("night-{night}.nt"));
        let text = cluster.tessera(&["generate", "--triples", "50000", "--night", night]);
        fs::write(&file, &text).unwrap();
        publish(&cluster, &[(night, &text)]);
        reference.push(file.to_str().unwrap().to_owned());
        let expected = cluster.tessera(&reference.iter().map(String::as_str).collect::<Vec<_>>());
        assert_eq!(cluster.tessera(&["verify", "--sample", "100"]), expected);
        assert_eq!(cluster.tessera(&["verify", "--fingerprint-only"]), expected);
    }
    let news =
        retried(|| cluster.send(1, "POST", "/versions/2/verify?sample=0&progress=true", "text/plain", ""));
    assert!(
        news.text.starts_with(r#"{"step":"#) && news.text.contains(r#"{"done":{"version":2,"problems":[]"#),
        "{news:?}"
    );
}

/// The last three rules are of the lowest stratum, though they match what the second concludes once its nodes have names.
#[test]
fn a_named_node_shows_no_higher_stratum_to_a_proof() {
    let cluster = Cluster::start(TESSERA, 1);
    let (file, rules) = (
        cluster.directory().join("tickets.srl"),
        "PREFIX : <x:> RULE { ?x a :Old } WHERE { ?x :age ?n }
        RULE { [] :of ?x ; :with [] } WHERE { ?x a :Old }
        RULE { ?x a :Due } WHERE { :ticket :of ?x . ?x :age ?n }
        RULE { ?x a :Free } WHERE { ?x :age ?n NOT { :ticket :of ?x } }
        RULE { ?x a :Apart } WHERE { ?x :age ?n NOT { ?y :with ?y } }",
    );
    fs::write(&file, rules).unwrap();
    cluster.tessera(&["admin", "rules", "equality", file.to_str().unwrap()]);
    publish(&cluster, &[("ages", "<x:a> <x:age> \"9\" .")]);
    for link in ["?one owl:sameAs ?other", "?one owl:sameAs <x:ticket>"] {
        let update = format!(
            "PREFIX owl: <http://www.w3.org/2002/07/owl#> INSERT {{ {link} }} WHERE {{ ?one <x:with> ?other }}"
        );
        let answer = retried(|| cluster.send(0, "POST", "/sparql", "application/sparql-update", &*update));
        assert!(answer.status < 300, "{answer:?}");
        publish(&cluster, &[]);
        cluster.tessera(&["verify"]);
        for class in ["<x:Free>", "<x:Apart>"] {
            assert!(cluster.tessera(&["explain", "<x:a>", TYPE, class]).contains("# absent"));
        }
    }
    assert!(cluster.tessera(&["explain", "<x:ticket>", "<x:of>", "<x:a>"]).contains("tickets.srl:2"));
}

#[test]
fn verify_fails_on_a_fact_missing_or_extra() {
    type Forgery = fn(Entry) -> Vec<Entry>;
    // (what becomes of the inferred triple, what verify says)
    let cases: [(Forgery, String); 3] = [
        (|_| vec![], format!("rdfs9 gives a fact that is missing: <x:tp53> {TYPE} <x:Locus>")),
        (
            |entry| vec![entry, Entry::new(entry.predicate(), entry.key(), entry.key())],
            format!("a fact has no proof: <x:tp53> {TYPE} <x:tp53>"),
        ),
        (|entry| vec![entry.with(Flags::ASSERTED)], format!("no batch has it: <x:tp53> {TYPE} <x:Locus>")),
    ];
    for (forge, complaint) in cases {
        let mut cluster = Cluster::start(TESSERA, 1);
        publish(&cluster, &[("schema", SCHEMA), ("genes", INSTANCE)]);
        cluster.tessera(&["verify"]);
        cluster.kill(0);
        forge_inferred_triples(&cluster, forge);
        cluster.start_all();
        assert_verify_fails(&cluster, &complaint);
    }
}

#[test]
fn verify_fails_on_a_damaged_file_or_a_lost_copy() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    // Otherwise the nodes may find and mend the damage first.
    cluster.environment.retain(|(name, _)| name != "TESSERA_SCRUB_EVERY" && name != "TESSERA_GONE_AFTER");
    cluster.start_all();
    cluster.init();
    publish(&cluster, &[("schema", SCHEMA), ("genes", INSTANCE)]);
    for path in cluster.files(1) {
        let mut bytes = fs::read(&path).unwrap();
        bytes[0] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    assert_verify_fails(&cluster, "is corrupt");
    cluster.kill(2);
    assert_verify_fails(&cluster, "of its 3 copies");
}

fn assert_verify_fails(cluster: &Cluster, complaint: &str) {
    let output = cluster.command(&["verify"]).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(1) && output.stdout.is_empty() && stderr.contains(complaint),
        "{stderr}"
    );
}

/// Stands in for the stopped node, and merges each segment into a wrong one with good checksums, as a bug would.
#[tokio::main]
async fn forge_inferred_triples(cluster: &Cluster, forge: fn(Entry) -> Vec<Entry>) {
    let (store, consensus) = (FileStore::open(&cluster.data(0), Some(0)).unwrap(), stand_in(cluster).await);
    let (me, catalog) = (consensus.ready().await, consensus.read().await.unwrap());
    for &id in catalog.runs.main().closures[&1].partitions.iter().flatten() {
        let segment = store.open_segment(catalog.label(id).unwrap()).unwrap();
        let mut entries = Vec::new();
        Reader::new([segment.run(Order::BySubject)]).for_each(Span::ALL, |entry| {
            entries.extend(if entry.flags().has(Flags::ASSERTED) { vec![entry] } else { forge(entry) });
        });
        entries.sort_unstable();
        let forged =
            Segment { by_subject: entries.into_iter().collect(), ..Arc::into_inner(segment).unwrap() };
        let open = consensus.open(Purpose::Write).await.unwrap();
        let job = open.id();
        let label = store.stage(FileId { job, number: 0 }, 0, |mut out| forged.write_to(&mut out)).unwrap();
        store.adopt(&[label]).unwrap();
        let merged = NewFile { label, holders: vec![me] };
        consensus.propose(FileCommand::Merge { job, merges: vec![(vec![id], merged)] }.into()).await.unwrap();
    }
    consensus.shutdown().await;
}

/// The catalog of a cluster whose only node is stopped.
async fn stand_in(cluster: &Cluster) -> Consensus {
    let (address, network) = (cluster.address(0), Network::new(None));
    let peers = tokio::net::TcpListener::bind(offset_port(&address, 1).unwrap()).await.unwrap();
    tokio::spawn(network.clone().serve(peers));
    let config = tessera_consensus::Config {
        dir: cluster.data(0).join("catalog"),
        history: cluster.data(0).join("history"),
        seeds: vec![address.clone()],
        address,
        machine: "machine-0".into(),
        zone: String::new(),
        workers: 2,
        room_bytes: None,
        read_file: Arc::new(|_, _| Box::pin(async { None })),
        gone_after: Duration::from_secs(60),
        holds: Arc::new(|_| true),
        unknown_chunks: Arc::new(|_| Ok(Vec::new())),
        mark_saved: Arc::new(|_| {}),
    };
    Consensus::start(config, network).await.unwrap()
}

/// A thread that one of an audit starts inherits its low priority, and must not lower that further.
#[test]
fn no_thread_sinks_below_the_priority_of_a_run() {
    let cluster = Cluster::start(TESSERA, 3);
    publish(&cluster, &[("data", &cluster.tessera(&["generate", "--triples", "2000"]))]);
    std::thread::scope(|scope| {
        let audit = scope.spawn(|| cluster.tessera(&["verify"]));
        while !audit.is_finished() {
            for niceness in (0..3).map(|node| cluster.family(node).remove(0).niceness) {
                assert!(niceness.iter().all(|it| *it <= niceness[0] + 10), "{niceness:?}");
            }
        }
    });
}
