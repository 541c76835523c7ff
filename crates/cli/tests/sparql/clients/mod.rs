//! Other people's clients, used as their documentation says. Each prints the same three lines: what a SELECT
//! finds, what an ASK says, and how many triples a CONSTRUCT makes.

use std::process::Command;

use tessera_testkit::{cluster::Cluster, jena, python};

use crate::{BINARY, publish};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sparql/clients");
const QUERIES: [&str; 3] = [
    "SELECT ?name { ?x a <http://e/Locus> ; <http://e/name> ?name }",
    "ASK { <http://e/tp53> a <http://e/Locus> }",
    "CONSTRUCT WHERE { <http://e/tp53> ?p ?o }",
];

fn check(clients: impl IntoIterator<Item = Command>) {
    let cluster = Cluster::start(BINARY, 3);
    let data = r#"PREFIX : <http://e/> :Gene <http://www.w3.org/2000/01/rdf-schema#subClassOf> :Locus .
        :tp53 a :Gene ; :name "p53 <&> é" ."#;
    publish(&cluster, "genes", data);
    for mut client in clients {
        let output = client.arg(cluster.url(1, "/sparql")).args(QUERIES).output().unwrap();
        let (found, errors) =
            (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
        assert_eq!(found.lines().collect::<Vec<_>>(), ["p53 <&> é", "true", "3"], "{client:?}: {errors}");
    }
}

#[test]
fn curl_sparqlwrapper_and_rdflib_work() {
    let Some(python) = python() else { return };
    check(
        [("sh".into(), "curl.sh"), (python.clone(), "with_sparqlwrapper.py"), (python, "with_rdflib.py")]
            .map(|(interpreter, script)| {
                let mut command = Command::new::<std::path::PathBuf>(interpreter);
                command.arg(format!("{FOLDER}/{script}"));
                command
            }),
    );
}

#[test]
fn jena_works() {
    let Some(jars) = jena() else { return };
    let mut java = Command::new("java");
    java.arg("-cp").arg(jars.join("*")).arg(format!("{FOLDER}/WithJena.java"));
    check([java]);
}
