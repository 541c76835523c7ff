//! The W3C's suites for the protocol and the graph store, and its three checks of the service description.

use oxrdfio::RdfFormat;
use tessera_testkit::{
    Suite,
    cluster::{Cluster, request, retried},
};

use crate::{
    BINARY,
    manifest::{MF, Node, for_each_test, parse_graph},
    reset,
    results::Results,
    w3c::judge,
};

const HT: &str = "http://www.w3.org/2011/http#";
const CNT: &str = "http://www.w3.org/2011/content#";
const SD: &str = "http://www.w3.org/ns/sparql-service-description#";

#[test]
fn the_protocol_suites_pass() {
    let Some(suite) = Suite::unpack("sparql11") else { return };
    let (cluster, mut outcomes) = (Cluster::start(BINARY, 3), Vec::new());
    for manifest in ["protocol/manifest.ttl", "graph-store-protocol/manifest.ttl"] {
        for_each_test(&suite.path().join(manifest), &mut |folder, entry| {
            let requests = entry.one(MF, "action").unwrap().list(HT, "requests");
            reset(&cluster, &entry.graphs());
            let outcome =
                requests.into_iter().try_for_each(|request| exchange(&cluster, outcomes.len() % 3, request));
            outcomes.push((format!("{folder}/{}", entry.fragment()), outcome));
        });
    }
    judge(outcomes);

    let description =
        parse_graph(&cluster.get(0, "/sparql").text, RdfFormat::Turtle, &cluster.url(0, "/sparql"));
    let service = Node::of_class(&description, &format!("{SD}Service"))[0];
    assert_eq!(service.one(SD, "endpoint").unwrap().text(), cluster.url(0, "/sparql"));
    assert!(service.one(SD, "defaultDataset").unwrap().one(SD, "defaultGraph").is_some());
}

fn exchange(cluster: &Cluster, node: usize, asked: Node) -> Result<(), String> {
    let text = |node: Node, name| node.one(HT, name).unwrap().text();
    let path = text(asked, "absolutePath")
        .replace("/sparql/", "/sparql")
        .replace("/gsp", "/store")
        .replace("example/store", "example/gsp");
    let headers: Vec<_> = asked
        .list(HT, "headers")
        .into_iter()
        .map(|it| (text(it, "fieldName"), text(it, "fieldValue")))
        .collect();
    let headers: Vec<_> = headers.iter().map(|(name, value)| (&**name, &**value)).collect();
    let body = asked.one(HT, "body").map_or(Vec::new(), |body| {
        let chars = body.one(CNT, "chars").unwrap().text();
        match &*body.one(CNT, "characterEncoding").unwrap().text() {
            "UTF-16" => chars.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            _ => chars.into_bytes(),
        }
    });
    let answer = retried(|| request(&text(asked, "methodName"), &cluster.url(node, &path), &headers, &body));

    let expected = asked.one(HT, "resp").unwrap();
    let name =
        [(200, "OK"), (201, "Created"), (404, "NotFound")].into_iter().find(|it| it.0 == answer.status);
    let statuses = [format!("StatusCode{}xx", answer.status / 100), name.map_or("", |it| it.1).to_owned()];
    let graph = |text: &str| {
        Results::Graph(parse_graph(text, RdfFormat::Turtle, "http://e/").into()).canonical(false, true)
    };
    let media_type = answer.headers.get("content-type").map_or("", |value| value.to_str().unwrap());
    let right = expected.all(MF, "expectedStatus").iter().any(|status| statuses.contains(&status.fragment()))
        && expected
            .list(HT, "headers")
            .into_iter()
            .all(|it| answer.headers[text(it, "fieldName")] == text(it, "fieldValue"))
        && expected
            .one(HT, "body")
            .is_none_or(|body| graph(&body.one(CNT, "chars").unwrap().text()) == graph(&answer.text))
        && expected.one(MF, "expectedFormat").is_none_or(|format| match &*format.text() {
            "RDF" => media_type.starts_with("text/turtle"),
            _ => media_type == "application/sparql-results+json",
        })
        && expected
            .one(MF, "expectedBoolean")
            .is_none_or(|value| answer.json()["boolean"] == (value.text() == "true"));
    if right { Ok(()) } else { Err(format!("{} {}", answer.status, answer.text)) }
}
