//! Holds the description that a node serves against what that node does.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use tessera_testkit::cluster::{Answer, Cluster, request, retried};

use crate::{cluster_with_a_secret, token};

const METHODS: [&str; 5] = ["get", "put", "post", "delete", "patch"];
const ROLES: [&str; 3] = ["read", "write", "admin"];

const JSON: &str = "application/json";
const TURTLE: &str = "text/turtle";
const GENES: &str =
    "PREFIX owl: <http://www.w3.org/2002/07/owl#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
    <x:Gene> rdfs:subClassOf <x:Locus> . <x:a> a <x:Gene> ; owl:sameAs <x:b> .";

const SHAPES: &str = "PREFIX sh: <http://www.w3.org/ns/shacl#> [] sh:targetNode <x:a> ; sh:class <x:Other> .";
const EMPTY_BACKUP: &str = r#"{"backup": "b", "last_seen": 0,
    "history": {"rules": [], "versions": [{"version": 0, "triples": 0}], "batches": []}}"#;

/// These have a cluster of their own, since it takes no writes until the restore has published.
const RESTORE: &[(&str, &str, &str, u16)] = &[
    ("post /admin/init", JSON, r#"{"nodes": 3}"#, 200),
    ("put /admin/restore", JSON, EMPTY_BACKUP, 200),
    ("put /admin/restore/batches/unknown", "application/octet-stream", "", 404),
];

/// (method and target, the body's type, the body, the status), in the order of a cluster's life.
const EXCHANGES: &[(&str, &str, &str, u16)] = &[
    ("post /admin/init", JSON, r#"{"nodes": 3, "rules": [{"name": "owl-horst"}], "batch_copies": 2}"#, 200),
    ("post /admin/init", JSON, r#"{"nodes": 3, "rules": [{"name": "rdfs"}]}"#, 409),
    ("put /admin/rules", JSON, "[]", 200),
    ("get /healthz", "", "", 200),
    ("get /readyz", "", "", 200),
    ("get /", "", "", 200),
    ("get /console/main.js", "", "", 200),
    ("get /console/nothing.js", "", "", 404),
    ("get /openapi.yaml", "", "", 200),
    ("put /batches/genes", TURTLE, GENES, 201),
    ("put /batches/genes", TURTLE, GENES, 200),
    ("put /batches/genes", TURTLE, "", 409),
    ("put /batches/bad", TURTLE, "<x:a> oops", 400),
    ("get /batches/genes", "", "", 200),
    ("get /uploads", "", "", 200),
    ("get /uploads/helper?bytes=1&seconds=1&since=1&parts=1", "", "", 200),
    ("get /batches/bad", "", "", 404),
    ("post /runs?rebuild=true", "", "", 202),
    ("get /runs/1", "", "", 200),
    ("get /runs/1?wait_ms=60000&wait_for=changes", "", "", 200),
    ("get /runs/2", "", "", 404),
    ("get /runs/last-cancellation", "", "", 200),
    ("delete /runs/1", "", "", 409),
    ("delete /runs/2", "", "", 404),
    ("get /versions/latest", "", "", 200),
    ("get /versions/1", "", "", 200),
    ("get /versions/2", "", "", 404),
    ("get /versions/1/triples?form=canonical", "", "", 200),
    ("get /versions/1/changes?since=0&wait=1&form=canonical", "", "", 200),
    ("post /versions/1/verify?sample=5", "", "", 200),
    ("get /sparql", "", "", 200),
    ("get /sparql?query=ASK%7B%7D&version=1&infer=false&timeout=100", "", "", 200),
    ("get /sparql?query=oops", "", "", 400),
    ("post /sparql?same-as=canonical", "application/sparql-query", "DESCRIBE <x:a>", 200),
    ("post /sparql?plan=true", "application/sparql-query", "ASK { ?s ?p ?o }", 200),
    (
        "get /explain?s=%3Cx:b%3E&p=%3Chttp://www.w3.org/1999/02/22-rdf-syntax-ns%23type%3E&o=%3Cx:Locus%3E",
        "",
        "",
        200,
    ),
    ("get /explain?s=%3Cx:a%3E&p=%3Cx:a%3E&o=%3Cx:a%3E&version=1", "", "", 404),
    ("get /batches/genes/withdrawal", "", "", 404),
    ("delete /batches/genes", "", "", 202),
    ("get /batches/genes/withdrawal", "", "", 200),
    ("put /admin/datasets/genes", JSON, r#"{"graphs": ["x:g"], "rules": [{"name": "rdfs"}]}"#, 200),
    ("put /store?graph=x:g", TURTLE, GENES, 201),
    ("get /admin/datasets", "", "", 200),
    ("get /versions/latest/report", "", "", 200),
    ("post /store?default&wait=false", TURTLE, GENES, 202),
    ("get /store?graph=x:g", "", "", 200),
    ("get /store?graph=x:none", "", "", 404),
    ("delete /store?graph=x:g", "", "", 200),
    ("get /batches/genes/content", "", "", 200),
    ("post /admin/mentions", JSON, r#"["<x:a>"]"#, 200),
    ("get /holdings?graph=x:genes&by-hand=true", "", "", 200),
    ("get /batches/genes/undone-by?limit=5", "", "", 200),
    ("get /sources?corrections=true", "", "", 200),
    ("get /parts", "", "", 200),
    ("get /corrections?state=conflict&limit=5", "", "", 200),
    ("delete /corrections/none", "", "", 404),
    ("get /batches", "", "", 200),
    ("get /queries", "", "", 200),
    ("delete /queries/1f", "", "", 404),
    ("get /prefixes", "", "", 200),
    ("get /graphs?version=1&from=0&limit=5", "", "", 200),
    ("get /validation", "", "", 404),
    ("put /admin/shapes", TURTLE, GENES, 400),
    ("put /admin/shapes?infer=false", TURTLE, SHAPES, 200),
    ("get /admin/shapes", "", "", 200),
    ("get /validation?infer=true", "", "", 200),
    ("post /validation?version=0", TURTLE, SHAPES, 200),
    ("get /admin/backup", "", "", 200),
    ("delete /admin/shapes", "", "", 200),
    ("put /batches/mapping?draft=edit", TURTLE, GENES, 201),
    ("delete /store?graph=x:g&draft=edit", "", "", 200),
    ("delete /batches/mapping?draft=edit", "", "", 202),
    ("put /admin/rules?draft=other", JSON, r#"[{"name": "rdfs"}]"#, 200),
    ("post /runs?draft=edit", "", "", 202),
    ("get /versions/latest/changes?draft=edit", "", "", 200),
    ("get /drafts", "", "", 200),
    ("put /tags/release", "", "", 200),
    ("get /tags", "", "", 200),
    ("get /lost-tags", "", "", 200),
    ("get /redacted-tags", "", "", 200),
    ("post /admin/redactions/99", "application/rdf-patch", "D <x:s> <x:p> <x:o> .", 404),
    ("get /versions/release", "", "", 200),
    ("get /graphs?at=2999-01-01T00:00:00Z", "", "", 200),
    ("delete /tags/release", "", "", 200),
    ("put /admin/protected", JSON, r#"["x:ontology/*"]"#, 200),
    ("put /admin/archive", JSON, "null", 200),
    ("put /admin/archive/wait", JSON, "false", 200),
    ("patch /admin/protected", JSON, r#"["x:ontology/*"]"#, 200),
    ("get /admin/protected", "", "", 200),
    ("get /drafts/edit", "", "", 200),
    ("get /admin/backup", "", "", 200),
    ("delete /drafts/edit/publish", "", "", 200),
    ("post /drafts/edit/publish", "", "", 200),
    ("post /drafts/edit/publish", "", "", 404),
    ("put /drafts/other", "", "", 200),
    ("delete /drafts/other?if-changes=0", "", "", 409),
    ("delete /drafts/other", "", "", 200),
    ("delete /admin/datasets/genes", "", "", 200),
    ("get /admin/restore", "", "", 200),
    ("get /admin/backup/batches/genes/9", "", "", 404),
    ("post /admin/block", JSON, r#"["<x:donor>"]"#, 200),
    ("post /admin/erasures-repeated", "", "", 200),
    ("patch /admin/owns", JSON, r#"["^<x:donor>/<x:result>"]"#, 200),
    ("patch /admin/owns", JSON, r#"["<x:donor>|<x:result>"]"#, 400),
    ("get /admin/owns", "", "", 200),
    ("patch /admin/expectations", JSON, r#"{"x:lab/*": {"max_loss_percent": 5}, "x:none": null}"#, 200),
    ("patch /admin/expectations", JSON, r#"{"x:lab": {"max_loss_percent": -1}}"#, 400),
    ("get /admin/expectations", "", "", 200),
    ("post /admin/unblock", JSON, r#"["<x:donor>"]"#, 200),
    ("get /whoami", "", "", 200),
    ("get /login", "", "", 200),
    ("put /admin/grants/curators", JSON, r#"{"role": "write", "graphs": ["x:study/*"]}"#, 200),
    ("get /admin/grants", "", "", 200),
    ("delete /admin/grants/curators", "", "", 200),
    ("put /admin/revoked/mallory", "", "", 200),
    ("get /admin/revoked", "", "", 200),
    ("delete /admin/revoked/mallory", "", "", 200),
    ("get /status", "", "", 200),
    ("get /metrics", "", "", 200),
    (
        "put /admin/rules",
        JSON,
        r#"[{"name": "mine.n3", "text": "{ ?a <x:p> ?b } => { ?b <x:p> ?a } ."}]"#,
        200,
    ),
    ("put /admin/rules", JSON, r#"[{"name": "unknown"}]"#, 400),
    ("put /admin/copies", JSON, r#"{"segment": 1}"#, 200),
    ("get /admin/turn", "", "", 200),
    ("put /admin/changes-kept", JSON, "3600", 200),
    ("put /admin/obo-iris", JSON, r#""current""#, 200),
    ("get /obo-iris", "", "", 200),
    ("put /admin/versions-kept", JSON, "5", 200),
    ("put /batches/final", TURTLE, GENES, 201),
    ("post /admin/purge", "", "", 202),
    ("delete /batches/final", "", "", 409),
    ("get /batches", "", "", 200),
    ("post /admin/recover", "", "", 200),
    ("put /admin/nodes/2/drain", "", "", 200),
    ("delete /admin/nodes/2/drain", "", "", 200),
    ("delete /admin/nodes/9", "", "", 404),
];

struct Described {
    cluster: Cluster,
    description: Value,
}

impl Described {
    fn start() -> Self {
        let cluster = cluster_with_a_secret();
        let mut description =
            serde_yaml_ng::from_str(&retried(|| cluster.get(0, "/openapi.yaml")).text).unwrap();
        forbid_undescribed_fields(&mut description);
        Self { cluster, description }
    }

    fn paths(&self) -> impl Iterator<Item = (&String, &Value)> {
        self.description["paths"].as_object().unwrap().iter()
    }

    fn operations(&self) -> impl Iterator<Item = (&'static str, &String)> {
        self.paths().flat_map(|(path, item)| {
            METHODS.into_iter().filter(|method| item.get(method).is_some()).map(move |method| (method, path))
        })
    }

    /// The described path that a request's path is an instance of. A fixed one wins over a template.
    fn template_of(&self, path: &str) -> &String {
        let fits = |template: &&String| {
            template.split('/').count() == path.split('/').count()
                && template
                    .split('/')
                    .zip(path.split('/'))
                    .all(|(part, it)| part == it || part.starts_with('{'))
        };
        self.paths().map(|(template, _)| template).filter(fits).min_by_key(|it| it.contains('{')).unwrap()
    }

    fn resolve<'a>(&'a self, value: &'a Value) -> &'a Value {
        value["$ref"].as_str().map_or(value, |to| self.resolve(self.description.pointer(&to[1..]).unwrap()))
    }

    fn send(&self, method: &str, target: &str, token: &str, content_type: &str, body: &str) -> Answer {
        let headers = [("authorization", &*format!("Bearer {token}")), ("content-type", content_type)];
        request(&method.to_uppercase(), &self.cluster.url(0, target), &headers, body.as_bytes())
    }

    /// Checks a body against the description of a request's body or of a response.
    fn check_body(&self, case: &str, described: &Value, content_type: &str, body: &str) {
        let media_type = content_type.split(';').next().unwrap();
        let content = self.resolve(described)["content"].get(media_type);
        let content = content.unwrap_or_else(|| panic!("{case}: {media_type} is not described: {body}"));
        let Some(mut schema) = content.get("schema").cloned() else { return };
        schema["components"] = self.description["components"].clone();
        let (mut schemas, mut compiler) = (boon::Schemas::new(), boon::Compiler::new());
        compiler.add_resource("urn:body", schema).unwrap();
        let schema = compiler.compile("urn:body", &mut schemas).unwrap();
        if let Err(error) = schemas.validate(&serde_json::from_str(body).unwrap(), schema) {
            panic!("{case}: {error:#}\n{body}");
        }
    }

    fn check_answer(&self, case: &str, response: &Value, answer: &Answer) {
        self.check_body(case, response, answer.headers["content-type"].to_str().unwrap(), &answer.text);
    }
}

/// Clients must put up with new fields, so the description allows them. Here they are mistakes.
fn forbid_undescribed_fields(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.values_mut().for_each(forbid_undescribed_fields);
            if fields.contains_key("properties") {
                fields.entry("additionalProperties").or_insert(json!(false));
            }
        }
        Value::Array(items) => items.iter_mut().for_each(forbid_undescribed_fields),
        _ => {}
    }
}

/// A router cannot be asked for its paths, so they are read from its source.
fn routed_paths(source: &Path) -> BTreeSet<String> {
    if source.is_dir() {
        return fs::read_dir(source)
            .unwrap()
            .flat_map(|entry| routed_paths(&entry.unwrap().path()))
            .collect();
    }
    let text = fs::read_to_string(source).unwrap();
    let paths = text.split(".route(").skip(1).filter_map(|call| call.trim_start().strip_prefix('"'));
    paths.map(|rest| rest.split('"').next().unwrap().replace('*', "")).collect()
}

#[test]
fn every_route_is_described_with_its_methods_and_its_role() {
    let api = Described::start();
    api.cluster.tessera(&["init", "--nodes", "3"]);
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../http/src");
    assert_eq!(routed_paths(&source), api.paths().map(|(path, _)| path.clone()).collect());

    let tokens = ROLES.map(|role| token(&api.cluster, role));
    for (path, item) in api.paths() {
        let target = path.replace(['{', '}'], "");
        for method in METHODS {
            let (case, send) = (format!("{method} {path}"), |token| api.send(method, &target, token, "", ""));
            let Some(operation) = item.get(method) else {
                assert_eq!(send(&tokens[2]).status, 405, "{case} is not described");
                continue;
            };
            let security = operation.get("security").unwrap_or(&api.description["security"]);
            let Some(needed) = ROLES.iter().position(|role| security[0]["token"][0] == *role) else {
                assert_ne!(send("").status, 401, "{case} is described as open");
                continue;
            };
            for (token, status) in
                [("", 401)].into_iter().chain(tokens[..needed].iter().map(|it| (&**it, 403)))
            {
                let answer = send(token);
                assert_eq!(answer.status, status, "{case}");
                api.check_answer(&case, &operation["responses"]["default"], &answer);
            }
        }
    }
}

#[test]
fn a_confined_token_may_use_only_the_operations_that_say_so() {
    let api = Described::start();
    api.cluster.tessera(&["init", "--nodes", "3"]);
    let cases = [("graphs", "write --graphs x:own"), ("datasets", "write --dataset name --name lims")];
    for (kind, token) in cases.map(|(kind, rights)| (kind, token(&api.cluster, rights))) {
        let is_closed = |method: &str, target: &str| {
            let answer = retried(|| api.send(method, target, &token, "", ""));
            answer.status == 403
        };
        for (path, item) in api.paths().filter(|(_, item)| item["get"]["security"] != json!([])) {
            for method in METHODS {
                let is_open =
                    item[method]["x-confined"].as_array().is_some_and(|it| it.contains(&json!(kind)));
                assert_ne!(
                    is_closed(method, &path.replace(['{', '}'], "")),
                    is_open,
                    "{kind}: {method} {path}"
                );
            }
        }
        assert!(METHODS.iter().all(|method| is_closed(method, "/a-route-of-tomorrow")));
    }
}

#[test]
fn an_update_needs_more_than_the_role_of_its_route() {
    let api = Described::start();
    retried(|| api.send("post", "/admin/init", &token(&api.cluster, "admin"), JSON, r#"{"nodes": 3}"#));
    let requests = [
        ("application/sparql-update", "CLEAR ALL"),
        ("application/x-www-form-urlencoded", "update=CLEAR+ALL"),
    ];
    for (role, status) in [("read", 403), ("write", 200)] {
        let token = token(&api.cluster, role);
        for (content_type, body) in requests {
            assert_eq!(retried(|| api.send("post", "/sparql", &token, content_type, body)).status, status);
        }
    }
}

#[test]
fn every_operation_answers_as_described() {
    let (restored, api) = (Described::start(), Described::start());
    let tokens = ROLES.map(|role| token(&api.cluster, role));
    let mut untried: BTreeSet<_> = api.operations().collect();
    let all = RESTORE.iter().map(|it| (&restored, it)).chain(EXCHANGES.iter().map(|it| (&api, it)));
    for (api, &(case, content_type, body, status)) in all {
        let (method, target) = case.split_once(' ').unwrap();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let template = api.template_of(path);
        let item = &api.description["paths"][template];
        let operation = &item[method];
        untried.remove(&(method, template));

        let parameters = [item, operation].into_iter().filter_map(|it| it["parameters"].as_array()).flatten();
        for (name, _) in query.split('&').filter_map(|pair| pair.split_once('=')) {
            assert!(
                parameters.clone().any(|it| api.resolve(it)["name"] == name),
                "{case}: {name} is not described"
            );
        }
        if !content_type.is_empty() {
            api.check_body(case, &operation["requestBody"], content_type, body);
        }
        let role = ROLES.iter().position(|role| operation["security"][0]["token"][0] == *role).unwrap_or(0);
        // Only those who may write see drafts.
        let role = role.max(query.contains("draft=").into());
        let answer = retried(|| api.send(method, target, &tokens[role], content_type, body));
        assert_eq!(answer.status, status, "{case}: {}", answer.text);
        api.check_answer(case, &operation["responses"][status.to_string()], &answer);
    }
    assert!(untried.is_empty(), "add these to the exchanges: {untried:?}");
}

#[test]
fn no_operation_ignores_a_parameter() {
    let api = Described::start();
    api.cluster.tessera(&["init", "--nodes", "3"]);
    let token = token(&api.cluster, "admin");
    for (method, path) in
        api.operations().filter(|(_, path)| !["/", "/console/{file}"].contains(&path.as_str()))
    {
        let target = format!("{}?colour=red", path.replace(['{', '}'], ""));
        let body_type = if path == "/sparql" { "application/sparql-query" } else { "" };
        let answer = retried(|| api.send(method, &target, &token, body_type, ""));
        assert!(
            answer.status == 400 && answer.text.contains("no parameter `colour`"),
            "{method} {path}: {answer:?}"
        );
    }
}
