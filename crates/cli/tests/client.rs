//! The client commands, the benchmark and the demo, against real nodes.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::{Command, Stdio};

use rustix::fs::{Mode, OFlags, open};
use rustix::pty::{OpenptFlags, openpt, ptsname, unlockpt};
use serde_json::Value;
use tessera_cli::output::{Content, Output};
use tessera_testkit::cluster::{Cluster, Signal};

const TESSERA: &str = env!("CARGO_BIN_EXE_tessera");
const SCHEMA: &str = "<e:Gene> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <e:Locus> .\n";

fn file(cluster: &Cluster, name: &str, content: impl AsRef<[u8]>) -> String {
    let path = cluster.directory().join(name);
    fs::write(&path, content).unwrap();
    path.to_str().unwrap().to_owned()
}

/// The exit status and stderr of a command that must fail.
fn failure(cluster: &Cluster, arguments: &[&str]) -> (i32, String) {
    let output = cluster.command(arguments).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stderr).unwrap())
}

fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

fn sorted(text: &str) -> Vec<&str> {
    let mut lines: Vec<&str> = text.lines().collect();
    lines.sort_unstable();
    lines
}

#[test]
fn ingest_sends_only_what_is_missing_and_explains_refusals() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_all();
    assert!(cluster.tessera(&["init", "--nodes", "1", "--rules", "rdfs"]).contains("1 of 1 up"));
    let good = file(&cluster, "good one.ttl.zst", zstd::encode_all(SCHEMA.as_bytes(), 1).unwrap());
    let bad = file(&cluster, "bad.nt", format!("{SCHEMA}<e:s> <e:p> .\n"));

    assert!(cluster.tessera(&["ingest", &good]).contains(": saved as batch good-one.ttl.zst-"));
    let (status, message) = failure(&cluster, &["ingest", &good, &bad]);
    assert!(status == 2 && message.contains("bad.nt:2:13: The object"), "{message}");
    let printed = cluster.tessera(&["ingest", &good, &bad, "--skip-bad-lines"]);
    assert!(printed.contains(".zst: already saved") && printed.contains("bad.nt: saved"), "{printed}");

    let other = file(&cluster, "other.nt", "<e:s> <e:p> <e:o> .");
    cluster.tessera(&["ingest", &good, "--id", "a/b c"]);
    let cases: [(&[&str], i32); 5] = [
        (&["ingest", &other, "--id", "a/b c"], 2),
        (&["ingest", "-"], 2),
        (&["withdraw", "unknown"], 2),
        (&["status", "--url", "ftp://host"], 2),
        (&["status", "--url", "127.0.0.1:1", "--patience", "0"], 1),
    ];
    for (arguments, status) in cases {
        assert_eq!(failure(&cluster, arguments).0, status, "{arguments:?}");
    }
    assert_eq!(json(&cluster.tessera(&["status", "--json"]))["batches"], 3);

    cluster.tessera(&["ingest", &other, "--id", "other"]);
    cluster.tessera(&["withdraw", "other"]);
    let (status, message) = failure(&cluster, &["ingest", &other, "--id", "other"]);
    assert!(status == 2 && message.contains("withdrawn"), "{message}");
}

#[test]
fn every_format_is_taken_in_every_compression() {
    let cluster = Cluster::start(TESSERA, 1);
    let xml = r#"<e:C xmlns:e="e:" xmlns:r="http://www.w3.org/1999/02/22-rdf-syntax-ns#"/>"#;
    let mut files = Vec::new();
    for (format, text) in [("nt", SCHEMA), ("nq", SCHEMA), ("ttl", SCHEMA), ("trig", SCHEMA), ("owl", xml)] {
        for compression in ["", ".gz", ".zst", ".bz2", ".xz"] {
            let [written, path] =
                ["txt", format].map(|it| cluster.directory().join(format!("a.{it}{compression}")));
            let mut output = Output::create(&written, Content::Triples).unwrap();
            output.write_all(text.as_bytes()).unwrap();
            output.finish().unwrap();
            std::fs::rename(written, &path).unwrap();
            files.push(path);
        }
    }
    let printed = cluster
        .command(&["ingest", "--json", "--compress=true", "--patience=30"])
        .args(&files)
        .output()
        .unwrap()
        .stdout;
    let triples: Vec<Value> =
        str::from_utf8(&printed).unwrap().lines().map(|line| json(line)["triples"].clone()).collect();
    assert_eq!(triples, [1; 25]);
}

#[test]
fn a_file_gets_the_format_that_its_name_promises_or_is_not_written() {
    let cluster = Cluster::start(TESSERA, 1);
    std::fs::write(cluster.directory().join("in.nt"), SCHEMA).unwrap();
    let run = |arguments: String| {
        let mut command = cluster.command(&Vec::from_iter(arguments.split(' ')));
        command.current_dir(cluster.directory()).output().unwrap()
    };
    assert!(run("ingest in.nt".into()).status.success() && run("run".into()).status.success());
    let triples =
        "x.nq x.trig x.jsonld x.parquet.gz x.RDF x.owl.gz x.rdfp x.nt.zip x.nt.gzip x.tar.gz x.nt.gz.xz";
    for (command, refused, taken) in [
        ("export -o", triples, "x.nt x.ttl.xz x.NT.GZ x.nt.bz2"),
        ("export --asserted -o", "x.csv x.jsonld", "x.nq.zst x.trig x.nt x.parquet x.txt"),
        ("query ASK{} -o", "x.nt x.xlsx x.nq", "x.csv.gz x.tsv x.json x.srx x.parquet x.txt"),
        ("reason in.nt -o", "x.parquet", "x.nt"),
        ("reason in.nt -o", triples, "x.nt x.ttl.zst"),
        ("reference in.nt -o", triples, "x.nt"),
        ("diff -o", "x.nt x.ttl.gz x.csv", "x.rdfp x.rdfp.gz x.patch"),
        ("reason in.nt --report", "x.yaml x.ttl", "x.json"),
        ("reason in.nt --count -o", "x.nt", "x.txt x x.2026-01-01"),
    ] {
        for name in refused.split(' ').chain(taken.split(' ')) {
            let (output, path) = (run(format!("{command} {name}")), cluster.directory().join(name));
            let is_taken = taken.split(' ').any(|it| it == name);
            let expected = (Some(if is_taken { 0 } else { 2 }), is_taken);
            assert_eq!((output.status.code(), path.exists()), expected, "{command} {name}: {output:?}");
            if is_taken && command == "export -o" {
                let read_again = run(format!("reason {name}"));
                assert!(String::from_utf8_lossy(&read_again.stdout).contains(SCHEMA.trim()), "{name}");
            }
            let _ = std::fs::remove_file(path);
        }
    }
}

#[test]
fn stdin_is_saved_whole_though_its_node_dies_or_pauses_halfway() {
    for signal in [Signal::KILL, Signal::STOP] {
        let cluster = Cluster::start(TESSERA, 4);
        let text = cluster.tessera(&["generate", "--triples", "300k"]);
        let (first, second) = text.as_bytes().split_at(text.len() / 2);
        let mut ingest = cluster.command(&["ingest", "-", "--id", "piped", "--json", "--unframed"]);
        let mut ingest = ingest.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        ingest.stdin.as_mut().unwrap().write_all(first).unwrap();
        cluster.signal(0, signal);
        ingest.stdin.take().unwrap().write_all(second).unwrap();
        let output = ingest.wait_with_output().unwrap();
        assert_eq!(json(str::from_utf8(&output.stdout).unwrap())["triples"], 300_000);
        // 200 says that what was saved is this very content.
        let again = tessera_testkit::cluster::retried(|| cluster.put_batch(1, "piped", &text));
        assert_eq!(again.status, 200);
    }
}

#[test]
fn a_curator_goes_from_files_to_answers_and_back() {
    let cluster = Cluster::start(TESSERA, 3);
    let (schema, genes) = (file(&cluster, "a.nt", SCHEMA), file(&cluster, "b.ttl", "<e:tp53> a <e:Gene> ."));
    cluster.tessera(&["ingest", &genes]);
    cluster.tessera(&["ingest", &schema, "--id", "schema"]);
    assert!(cluster.tessera(&["run"]).starts_with("published version 1 "));
    assert_eq!(
        sorted(&cluster.tessera(&["export"])),
        sorted(&cluster.tessera(&["reference", &schema, &genes]))
    );

    cluster.tessera(&["withdraw", "schema"]);
    assert_eq!(json(&cluster.tessera(&["run", "--rebuild", "--json"]))["version"], 2);
    let (select, ask) = ("SELECT ?x { ?x a <e:Locus> }", "ASK { ?x a <e:Locus> }");
    let cases: [(&[&str], &str); 9] = [
        (&[select], "?x\n"),
        (&[select, "--version=1"], "?x\n<e:tp53>\n"),
        (&[select, "--version=1", "--no-infer"], "?x\n"),
        (&[select, "--version=1", "--canonical", "--format=csv"], "x\r\ne:tp53\r\n"),
        (&[&format!("PREFIX g: <e:> {select}"), "--version=1", "--format=table"], "?x\n──────\ng:tp53\n"),
        (&[ask, "--version=1", "--format=table"], "true\n"),
        (&[ask, "--format=table"], "false\n"),
        (&[ask], "false\n"),
        (&["CONSTRUCT { ?x <e:is> ?c } { ?x a ?c }"], "<e:tp53> <e:is> <e:Gene> .\n"),
    ];
    for (arguments, expected) in cases {
        assert_eq!(cluster.tessera(&[&["query"], arguments].concat()), expected, "{arguments:?}");
    }
    assert!(cluster.tessera(&["query", "--plan", select]).contains("e:Locus"));
    assert_eq!(failure(&cluster, &["query", "SELECT"]).0, 2);
    let marked = cluster.directory().join("marked.rq");
    std::fs::write(&marked, "\u{feff}ASK {}\r\n").unwrap();
    assert_eq!(
        cluster.tessera(&["query", "-f", marked.to_str().unwrap()]),
        cluster.tessera(&["query", "ASK {}"])
    );
}

#[test]
fn an_export_that_breaks_off_is_begun_again_only_if_its_start_can_be_taken_back() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["ingest", &file(&cluster, "a.nt", SCHEMA)]);
    cluster.tessera(&["run"]);
    let (version, whole) = (cluster.get(0, "/versions/1").text, SCHEMA.repeat(20_000));
    let path = cluster.directory().join("export.nt");
    for (name, is_retried) in [(path.to_str().unwrap(), true), ("/dev/stdout", false)] {
        // It stands in for a node that dies halfway through the first export.
        let node = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", node.local_addr().unwrap());
        let (mut version, export, mut share) = (version.clone(), whole.clone(), 2);
        std::thread::spawn(move || {
            for mut client in node.incoming().flatten() {
                let lines = BufReader::new(&client).lines().map_while(Result::ok);
                let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
                // By then that version has been dropped.
                if share == 1 {
                    version = version.replace(r#""version":1"#, r#""version":2"#);
                }
                let status = if share == 1 && head.contains("/versions/1/") { 410 } else { 200 };
                let (body, share) = if head.contains("form=") {
                    (&export, std::mem::replace(&mut share, 1))
                } else {
                    (&version, 1)
                };
                let (bytes, sent) = (body.len(), &body[..body.len() / share]);
                let _ = write!(
                    client,
                    "HTTP/1.1 {status} \r\ntessera-version: 1\r\nconnection: close\r\ncontent-length: {bytes}\r\n\r\n{sent}"
                );
            }
        });
        let mut export = cluster.command(&["export", "--url", &url, "-o", name]);
        let output = export.stdout(fs::File::create(&path).unwrap()).output().unwrap();
        assert_eq!(
            output.status.success(),
            is_retried,
            "{name}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        let written = fs::read_to_string(&path).unwrap();
        assert!(whole.starts_with(&written) && (written == whole) == is_retried, "{name}");
    }
}

#[test]
fn data_gives_no_orders_to_a_terminal() {
    let cluster = Cluster::start(TESSERA, 1);
    let literal = r#""\u009B2J""#;
    cluster.tessera(&["ingest", &file(&cluster, "a.nt", format!("<e:s> <e:p> {literal} .")), "--id", "a"]);
    cluster.tessera(&["run"]);
    assert!(cluster.tessera(&["explain", "<e:s>", "<e:p>", literal]).contains(literal));
    assert!(cluster.tessera(&["export"]).contains('\u{9b}'), "what is not for a person stays as it is");
    for arguments in [&["diff"][..], &["batches", "a"], &["export"]] {
        let terminal = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
        unlockpt(&terminal).unwrap();
        let name = ptsname(&terminal, []).unwrap().into_string().unwrap();
        let screen = open(name, OFlags::WRONLY | OFlags::NOCTTY | OFlags::CLOEXEC, Mode::empty()).unwrap();
        assert!(cluster.command(arguments).stdout(screen.try_clone().unwrap()).status().unwrap().success());
        let mut lines = BufReader::new(fs::File::from(terminal)).lines().map(Result::unwrap);
        let shown = lines.find(|line| line.contains("2J")).unwrap();
        assert!(shown.contains(literal), "{arguments:?}: {shown:?}");
    }
}

#[test]
fn the_benchmark_starts_its_own_cluster_and_leaves_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let arguments = "bench --triples 50k --nights 2 --hard 2:merge --rebuild --workers 1 --json --data";
    let mut bench = Command::new(TESSERA);
    let output =
        bench.args(arguments.split(' ')).arg(folder.path()).env_remove("TESSERA_URL").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report = json(str::from_utf8(&output.stdout).unwrap());
    let steps = report["steps"].as_array().unwrap();
    let names: Vec<_> = steps.iter().map(|step| &step["name"]).collect();
    assert_eq!(names, ["full closure", "night 1", "night 2", "rebuild"]);
    assert_eq!(steps[2]["closure_triples"], steps[3]["closure_triples"]);
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
fn the_benchmark_times_what_others_ingested_and_notices_wrong_answers() {
    let cluster = Cluster::start(TESSERA, 1);
    let bench = |more: &'static str| Vec::from_iter("bench --triples 50k".split(' ').chain(more.split(' ')));
    cluster
        .tessera(&["ingest", &file(&cluster, "base.nt", cluster.tessera(&["generate", "--triples", "50k"]))]);
    assert_eq!(failure(&cluster, &bench("--nights 1")).0, 2, "the cluster is not new");
    assert!(cluster.tessera(&bench("--ingested --nights 1")).contains("answers were right"));

    let (status, message) = failure(&cluster, &bench("--ingested --from-night 2 --nights 2"));
    assert!(status == 1 && message.contains("WRONG ANSWERS"), "night 2 was never sent: {message}");
}

#[test]
fn the_demo_shows_an_inferred_answer_and_can_be_started_again() {
    let cluster = Cluster::stopped(TESSERA, 3);
    let port = cluster.address(0).rsplit(':').next().unwrap().to_owned();
    for start in 0..2 {
        let mut up = cluster.command(&["up", "--demo", "--port", &port, "--data"]);
        let mut up = up.arg(cluster.directory()).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(up.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let told: Vec<String> = lines.take_while(|line| !line.contains("stays up")).collect();
        let version = cluster.command(&["status", "--json"]).output().unwrap().stdout;
        rustix::process::kill_process(rustix::process::Pid::from_child(&up), Signal::TERM).unwrap();
        assert!(up.wait().unwrap().success(), "start {start}: {told:#?}");

        assert_eq!(json(str::from_utf8(&version).unwrap())["version"], 2);
        let answers: Vec<u64> = told.iter().filter_map(|line| line.trim().parse().ok()).collect();
        assert!(matches!(answers[..], [0, inferred] if inferred > 0), "{told:#?}");
    }
}

/// Behind a proxy, only the end of the compressed stream shows that it is whole.
#[test]
fn a_streamed_answer_is_compressed_though_it_is_of_no_version() {
    let cluster = Cluster::start(TESSERA, 1);
    let text = String::from_iter((0..50_000).map(|n| format!("<e:s{n}> <e:p> <e:o> .\n")));
    cluster.tessera(&["ingest", &file(&cluster, "a.nt", text), "--id", "a"]);
    let url = cluster.url(0, "");
    let mut socket = std::net::TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    socket
        .write_all(b"GET /batches/a/content HTTP/1.1\r\nHost: localhost\r\nAccept-Encoding: zstd\r\n\r\n")
        .unwrap();
    let head =
        Vec::from_iter(BufReader::new(socket).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
    assert!(head.contains(&"content-encoding: zstd".into()), "{head:?}");
    assert_eq!(cluster.tessera(&["batches", "a", "--compress", "true"]).matches("<e:p>").count(), 50_000);
}
