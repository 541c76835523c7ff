//! A node without a quorum cannot tell whether a token has been revoked.

use serde_json::Value;
use tessera_testkit::cluster::request;

use crate::{Holder, created_cluster};

#[test]
fn a_node_that_cannot_hear_of_a_revocation_does_nothing_for_the_token() {
    let mut cluster = created_cluster(3);
    // With three copies, nothing is acknowledged while one of three nodes is away.
    cluster.tessera(&["admin", "copies", "--batch", "2"]);
    let token = crate::token(&cluster, "admin --name mallory");
    assert!(Holder::of(&cluster, token.clone()).get("/metrics").text.contains("tessera_version"));
    let description: Value = serde_yaml_ng::from_str(&cluster.get(0, "/openapi.yaml").text).unwrap();
    cluster.kill(0);
    cluster.tessera(&["admin", "revoke", "mallory"]);
    (1..3).for_each(|node| cluster.kill(node));
    cluster.start_node(0, &[]);

    let (base, bearer) = (cluster.url(0, ""), format!("Bearer {token}"));
    let ask = |method: &str, path: &str| {
        request(method, &format!("{base}{path}"), &[("authorization", &bearer)], b"")
    };
    tessera_testkit::cluster::wait_until("the node listens", || ask("GET", "/healthz").status == 200);
    let metrics = ask("GET", "/metrics").text;
    assert_eq!(Vec::from_iter(metrics.lines().filter(|line| !line.starts_with('#'))), ["tessera_ready 0"]);
    assert_eq!(ask("POST", "/admin/recover").status, 403);
    std::thread::scope(|scope| {
        for (path, item) in description["paths"].as_object().unwrap().iter().filter(|it| it.0 != "/metrics") {
            let is_guarded =
                |method: &&str| item.get(method).is_some_and(|it| it["security"] != Value::Array(vec![]));
            for method in ["get", "put", "post", "delete"].into_iter().filter(is_guarded) {
                let parts = path.split('/').map(|part| if part.starts_with('{') { "0" } else { part });
                let (path, ask) = (Vec::from_iter(parts).join("/"), &ask);
                scope.spawn(move || {
                    let answer = ask(&method.to_uppercase(), &path);
                    assert!(answer.status >= 400, "{method} {path}: {answer:?}");
                });
            }
        }
    });

    // The command has the secret.
    cluster.tessera(&["admin", "recover", "--accept-data-loss"]);
    assert_eq!(Holder::new(&cluster, "read").get("/status").status, 200);
}
