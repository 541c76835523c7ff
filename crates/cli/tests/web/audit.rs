//! Reads in the audit log, and the tokens of earlier releases.

use serde_json::{Value, json};
use tessera_testkit::cluster::wait_until;

use crate::{Holder, created_cluster};

const SHA256_OF_ASK: &str = "819ea91ed5f12b38cced0681c93fbb6a850455b3d9fa51852ffba5f85a5f355a";
/// Made by release 0.3, for a writer called old, and for a hundred years.
const TOKEN_OF_0_3: &str = "eyJ0eXAiOiJKV1QiLCJhbGciOiJIUzI1NiJ9.eyJyb2xlIjoid3JpdGUiLCJzdWIiOiJvbGQiLCJleHAiOjQ5NTUxOTQ4MTd9.XFyrU6PcKKoYtv9fCiCCiSd3EoYlThXNPShzDvi06yg";

#[test]
fn each_read_is_logged_with_its_version_and_its_rows_and_without_its_text() {
    let cluster = created_cluster(1);
    let triples =
        String::from_iter((0..20_000).map(|it| format!("<x:donor{it}> <x:has> <x:private{it}> .\n")));
    Holder::of(&cluster, TOKEN_OF_0_3.into()).expect(&[(
        "PUT /store?graph=x:g",
        "text/turtle",
        &triples,
        201,
    )]);
    let reader = Holder::new(&cluster, "read --name rita");
    let lines = || {
        let lines = Vec::from_iter(cluster.log(0).lines().flat_map(serde_json::from_str::<Value>));
        let own =
            lines.into_iter().filter(|it| it["target"] == "tessera::audit" && it["fields"]["who"] == "rita");
        let ended = own.filter(|it| it["fields"]["message"].as_str().unwrap().starts_with("asked for"));
        Vec::from_iter(ended.map(|it| it["fields"].clone()).filter(|it| it["status"] != 503))
    };
    let cases = [
        ("ASK {}", json!([200, 1, 1])),
        ("SELECT * { ?s <x:has> <x:private7> }", json!([200, 1, 1])),
        ("SELECT * { ?s <x:has> ?o }", json!([200, 1, 20_000])),
        ("SELECT private", json!([400, null, null])),
        ("/store?graph=x:g", json!([200, 1, 20_000])),
        ("/versions/1/triples", json!([200, 1, 20_000])),
        ("/versions/1/changes", json!([200, 1, 20_000])),
        ("/explain?s=%3Cx:donor7%3E&p=%3Cx:has%3E&o=%3Cx:private7%3E", json!([200, 1, null])),
        ("/drafts", json!([403, null, null])),
    ];
    for (count, (case, expected)) in cases.into_iter().enumerate() {
        _ = if case.starts_with('/') { reader.get(case) } else { reader.query(case) };
        wait_until("the read is logged", || lines().len() == count + 1);
        let line = &lines()[count];
        assert_eq!(json!([line["status"], line["version"], line["rows"]]), expected, "{case}");
    }
    assert_eq!(lines()[0]["query_sha256"], SHA256_OF_ASK);
    assert!(!cluster.log(0).contains("private"));
}
