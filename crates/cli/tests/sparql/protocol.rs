//! The W3C's protocol suite, and its three checks of the service description.

use oxrdfio::RdfFormat;
use tessera_testkit::{
    Suite,
    cluster::{Cluster, request, retried},
};

use crate::{
    BINARY,
    manifest::{MF, Node, for_each_test, parse_graph},
    publish,
    w3c::judge,
};

const HT: &str = "http://www.w3.org/2011/http#";
const CNT: &str = "http://www.w3.org/2011/content#";
const SD: &str = "http://www.w3.org/ns/sparql-service-description#";
/// Most tests name this graph, though they need no data. Naming any graph is refused, so it is left out.
const UNUSED_GRAPH: &str = "default-graph-uri=http%3A%2F%2Fkasei.us%2F2009%2F09%2Fsparql%2Fdata%2Fdata0.rdf";

#[test]
fn the_protocol_suite_passes() {
    let Some(suite) = Suite::unpack("sparql11") else { return };
    let (cluster, mut outcomes) = (Cluster::start(BINARY, 3), Vec::new());
    publish(&cluster, "some", "<http://example.org/> <http://example.org/p> 1 .");
    for_each_test(&suite.path().join("protocol/manifest.ttl"), &mut |folder, entry| {
        let requests = entry.one(MF, "action").unwrap().list(HT, "requests");
        let outcome =
            requests.into_iter().try_for_each(|request| exchange(&cluster, outcomes.len() % 3, request));
        outcomes.push((format!("{folder}/{}", entry.fragment()), outcome));
    });
    judge(outcomes);

    let description =
        parse_graph(&cluster.get(0, "/sparql").text, RdfFormat::Turtle, &cluster.url(0, "/sparql"));
    let service = Node::of_class(&description, &format!("{SD}Service"))[0];
    assert_eq!(service.one(SD, "endpoint").unwrap().text(), cluster.url(0, "/sparql"));
    assert!(service.one(SD, "defaultDataset").unwrap().one(SD, "defaultGraph").is_some());
}

fn exchange(cluster: &Cluster, node: usize, asked: Node) -> Result<(), String> {
    let text = |node: Node, name| node.one(HT, name).unwrap().text();
    let path = text(asked, "absolutePath").replace("/sparql/", "/sparql").replace(UNUSED_GRAPH, "");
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
    let class = format!("StatusCode{}xx", answer.status / 100);
    let media_type = answer.headers.get("content-type").map_or("", |value| value.to_str().unwrap());
    let right = expected.all(MF, "expectedStatus").iter().any(|status| status.fragment() == class)
        && expected.one(MF, "expectedFormat").is_none_or(|format| match &*format.text() {
            "RDF" => media_type.starts_with("text/turtle"),
            _ => media_type == "application/sparql-results+json",
        })
        && expected
            .one(MF, "expectedBoolean")
            .is_none_or(|value| answer.json()["boolean"] == (value.text() == "true"));
    if right { Ok(()) } else { Err(format!("{} {}", answer.status, answer.text)) }
}
