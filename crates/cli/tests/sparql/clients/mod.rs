//! Other people's clients, used as their documentation says. Each reader prints the same three lines: what a
//! SELECT finds, what an ASK says, and how many triples a CONSTRUCT makes. The writers all make the same changes.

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
        assert_prints(client.arg(cluster.url(1, "/sparql")).args(QUERIES), &["p53 <&> é", "true", "3"]);
    }
}

fn check_writer(mut client: Command) {
    let cluster = Cluster::start(BINARY, 3);
    assert_prints(
        client.args(["/sparql", "/store"].map(|path| cluster.url(1, path))),
        &["3", "p53 \"é\"", "1", "0"],
    );
}

fn assert_prints(client: &mut Command, lines: &[&str]) {
    let output = client.output().unwrap();
    let (found, errors) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert_eq!(found.lines().collect::<Vec<_>>(), lines, "{client:?}: {errors}");
}

#[test]
fn rdflib_writes() {
    let Some(python) = python() else { return };
    let mut client = Command::new(python);
    client.arg(format!("{FOLDER}/write_with_rdflib.py"));
    check_writer(client);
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
    let [reader, writer] = ["WithJena", "WriteWithJena"].map(|program| {
        let mut java = Command::new("java");
        java.arg("-cp").arg(jars.join("*")).arg(format!("{FOLDER}/{program}.java"));
        java
    });
    check([reader]);
    check_writer(writer);
}

#[test]
fn jena_loads_a_dataset_and_rdf4j_a_large_transaction_with_a_password() {
    let Some(jars) = jena() else { return };
    if !jars.join("rdf4j-repository-sparql-5.2.2.jar").exists()
        && std::env::var_os("TESSERA_REQUIRE_SHARED").is_none()
    {
        return eprintln!("skipped: {} lacks the jars of RDF4J that pom.xml names", jars.display());
    }
    let mut cluster = Cluster::stopped(BINARY, 1);
    let secret = cluster.directory().join("secret");
    std::fs::write(&secret, "a secret that is long enough to be accepted by a node").unwrap();
    let secret = secret.to_str().unwrap();
    cluster.start_node(0, &[("TESSERA_SECRET_FILE", secret)]);
    let token = cluster.tessera(&["token", "--secret-file", secret, "--role", "admin"]);
    cluster.tessera(&["init", "--nodes", "1", "--token", token.trim()]);
    let mut java = Command::new("java");
    java.arg("-cp").arg(jars.join("*")).arg(format!("{FOLDER}/WithPasswords.java"));
    assert_prints(java.args([&cluster.url(0, "/"), token.trim()]), &["1", "2", "20000"]);
}
