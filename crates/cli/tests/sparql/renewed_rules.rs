//! A cluster that has an earlier release's text of a built-in set gets this release's.

use serde_json::json;
use tessera_testkit::cluster::{Cluster, retried};

use crate::{BINARY, publish, rows};

const OLD: &str = include_str!("../data-0.3/owl-el.n3");
/// Only the range of `r`, which a chain reaches, makes an `A` a `B`.
const ONTOLOGY: &str = "@prefix : <e:> . @prefix owl: <http://www.w3.org/2002/07/owl#> .
    @prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> .
    :r owl:propertyChainAxiom (:t :u) ; rdfs:range :Item .
    :A a owl:Class ; rdfs:subClassOf [ owl:onProperty :t ; owl:someValuesFrom [ owl:onProperty :u ; owl:someValuesFrom :Parcel ] ] .
    :B a owl:Class ; owl:equivalentClass [ owl:onProperty :r ; owl:someValuesFrom :Item ] .";

#[test]
fn a_mended_set_reaches_the_next_run_but_no_text_of_a_client_is_replaced() {
    let mut cluster = Cluster::stopped(BINARY, 1);
    cluster.start_all();
    let send = |method: &str, path: &str, body: serde_json::Value| {
        let answer = retried(|| cluster.send(0, method, path, "application/json", body.to_string()));
        assert_eq!(answer.status, 200, "{path}: {answer:?}");
    };
    let is_mended = || rows(&cluster, 0, "", "SELECT * { <e:A> ?p <e:B> }").len() == 1;
    send("POST", "/admin/init", json!({"nodes": 1, "rules": [{"name": "owl-el", "text": OLD}]}));
    publish(&cluster, "ontology", ONTOLOGY);
    assert!(is_mended());
    // As `tessera up --rules owl-el` does at each start.
    send("POST", "/admin/init", json!({"nodes": 1, "rules": [{"name": "owl-el"}]}));

    send("PUT", "/admin/rules", json!([{"name": "owl-el", "text": format!("{OLD}# Ours")}]));
    cluster.tessera(&["run"]);
    assert!(!is_mended());
}
