//! `SERVICE` against a real Virtuoso, which caps and interrupts its answers, and matches literals in its own way.

use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;
use tessera_testkit::cluster::{retried, wait_until};
use tessera_testkit::program;

use crate::service::allowing;
use crate::{ask, publish, rows};

const PREFIXES: &str = "PREFIX : <e:> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>";

/// A server on loopback that stops at 500 rows.
struct Virtuoso {
    process: Child,
    url: String,
    folder: TempDir,
}

impl Virtuoso {
    fn start(turtle: &str) -> Option<Self> {
        let (server, client, folder) = (program("virtuoso-t")?, program("isql-vt")?, TempDir::new().unwrap());
        let [sql, http] =
            [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()).map(|it| it.local_addr().unwrap());
        let settings = format!(
            "[Database]\nDatabaseFile = v.db\n[Parameters]\nServerPort = {sql}\nDisableUnixSocket = 1\n\
             [HTTPServer]\nServerPort = {http}\nServerThreads = 4\n[SPARQL]\nResultSetMaxRows = 500\n"
        );
        std::fs::write(folder.path().join("virtuoso.ini"), settings).unwrap();
        let process =
            Command::new(server).arg("-f").current_dir(&folder).stderr(Stdio::null()).spawn().unwrap();
        let this = Self { process, url: format!("http://{http}/sparql"), folder };
        wait_until("Virtuoso listens", || [sql, http].iter().all(|it| TcpStream::connect(it).is_ok()));
        let script = this.folder.path().join("load.sql");
        std::fs::write(&script, format!("DB.DBA.TTLP('{PREFIXES} {turtle}', '', 'e:g');\n")).unwrap();
        let loaded =
            Command::new(client).args([&sql.to_string(), "dba", "dba"]).arg(script).output().unwrap();
        assert!(String::from_utf8_lossy(&loaded.stdout).contains("Done."), "{loaded:?}");
        Some(this)
    }
}

impl Drop for Virtuoso {
    fn drop(&mut self) {
        drop(self.process.kill());
        drop(self.process.wait());
    }
}

#[test]
fn a_join_with_virtuoso_is_whole_or_fails() {
    let papers = String::from_iter((0..2000).map(|n| format!(":gene{} :citedIn :paper{n} .\n", n % 200)));
    let values = r#":a :value "plain", "typed"^^xsd:string, "both", "é", "tagged"@en, 5, true .
        :b :value "both"^^xsd:string . :heart :below :organ, _:part . :lung :below _:part ."#;
    let Some(virtuoso) = Virtuoso::start(&format!("{papers}{values}")) else { return };
    let cluster = allowing(&virtuoso.url, 1);
    let genes = String::from_iter((0..200).map(|n| format!(":gene{n} a :Gene . ")));
    let values = r#":a :has "plain", "typed", "both", "é", "tagged"@en, "other"@en, 5, 5.0, true, 1 ."#;
    publish(&cluster, "near", &format!("{PREFIXES} {genes} {values}"));
    let query =
        |text: &str| format!("{PREFIXES} SELECT {}", text.replace('@', &format!("<{}>", virtuoso.url)));

    let cases = [
        (
            "(COUNT(*) AS ?n) (COUNT(DISTINCT ?g) AS ?genes) { ?g a :Gene SERVICE @ { ?g :citedIn ?p } }",
            "2000\t200",
        ),
        ("(COUNT(*) AS ?n) (COUNT(DISTINCT ?c) AS ?above) { SERVICE @ { ?s :below ?c } }", "3\t2"),
        ("(COUNT(*) AS ?n) { SERVICE @ { ?s :value ?v } :a :has ?v }", "8"),
        ("(COUNT(*) AS ?n) { :a :has ?v SERVICE @ { ?s :value ?v } }", "8"),
        ("(COUNT(*) AS ?n) { ?s :has ?v SERVICE @ { ?s :value ?v } }", "7"),
        ("(COUNT(*) AS ?n) { :a :has ?v, ?w SERVICE @ { ?s :value ?v, ?w } }", "50"),
    ];
    for (text, expected) in cases {
        for text in [text, &text.replace("SERVICE", "SERVICE SILENT")] {
            assert_eq!(rows(&cluster, 0, "", &query(text)), [expected], "{text}");
        }
    }

    let endless = "SELECT (COUNT(*) AS ?n) { ?a ?b ?c . ?d ?e ?f . ?g ?h ?i FILTER(STR(?c) < CONCAT(STR(?f), STR(?i))) }";
    let failures = [
        (query("(COUNT(*) AS ?n) { SERVICE @ { ?g :citedIn ?p } }"), "short at 500 rows"),
        (format!("SELECT * {{ SERVICE <{}?timeout=1000> {{ {endless} }} }}", virtuoso.url), "only a part"),
    ];
    for (query, words) in failures {
        let answer = retried(|| ask(&cluster, 0, "", "*/*", &query));
        assert!(answer.status == 424 && answer.text.contains(words), "{query}: {answer:?}");
    }
}
