//! Tokens, secrets and TLS.

use std::fs;

use tessera_testkit::cluster::{Cluster, request, retried, wait_until};

use crate::TESSERA;

#[test]
fn each_role_may_do_its_part_and_no_more() {
    let mut cluster = Cluster::stopped(TESSERA, 2);
    let [secret, wrong] = ["the right secret, at length", "a wrong secret, at length"].map(|text| {
        let path = cluster.directory().join(text);
        fs::write(&path, text).unwrap();
        path.to_str().unwrap().to_owned()
    });
    cluster.environment.push(("TESSERA_SECRET_FILE".into(), secret));
    let token =
        |arguments: &[&str]| cluster.tessera(&[&["token", "--role"], arguments].concat()).trim().to_owned();
    let [read, write, admin] = ["read", "write", "admin"].map(|role| token(&[role]));
    let (forged, brief) =
        (token(&["admin", "--secret-file", &wrong]), token(&["admin", "--expires-in", "1s"]));
    cluster.environment.push(("TESSERA_TOKEN".into(), admin.clone()));
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", "2"]);

    let status = |method, path, token: &str| {
        let bearer = format!("Bearer {token}");
        let headers = [("content-type", "application/n-triples"), ("authorization", &bearer)];
        retried(|| request(method, &cluster.url(1, path), &headers[..2 - usize::from(token.is_empty())], &[]))
            .status
    };
    let cases = [
        // (method, path, the answers to: no token, a forged one, read, write, admin)
        ("GET", "/healthz", [200, 200, 200, 200, 200]),
        ("GET", "/readyz", [200, 200, 200, 200, 200]),
        ("GET", "/status", [401, 401, 200, 200, 200]),
        ("GET", "/metrics", [401, 401, 200, 200, 200]),
        ("GET", "/nowhere", [401, 401, 404, 404, 404]),
        ("PUT", "/batches/a", [401, 401, 403, 201, 200]),
        ("DELETE", "/batches/a", [401, 401, 403, 202, 202]),
        ("DELETE", "/admin/nodes/0/drain", [401, 401, 403, 403, 200]),
    ];
    for (method, path, expected) in cases {
        assert_eq!(
            ["", &forged, &read, &write, &admin].map(|token| status(method, path, token)),
            expected,
            "{path}"
        );
    }
    wait_until("the brief token has expired", || status("GET", "/status", &brief) == 401);

    // The dataflow's connections are secured too.
    let batch = format!("{}/batch.nt", cluster.directory().display());
    fs::write(&batch, crate::lines(0..1000)).unwrap();
    cluster.tessera(&["ingest", &batch]);
    cluster.tessera(&["run"]);
    assert_eq!(cluster.tessera(&["export"]).lines().count(), 1000);

    cluster.start_node(2, &[("TESSERA_SECRET_FILE", &wrong)]);
    wait_until("the stranger is turned away", || {
        (0..3).any(|node| cluster.log(node).contains("secrets differ"))
    });
    assert_eq!(cluster.get(2, "/readyz").status, 503);
}

#[test]
fn a_node_is_not_opened_to_the_network_by_accident() {
    let cluster = Cluster::stopped(TESSERA, 1);
    let listen = cluster.address(0).replace("127.0.0.1", "0.0.0.0");
    let refused =
        cluster.command(&["node", "--listen", &listen, "--data"]).arg(cluster.data(0)).output().unwrap();
    assert_eq!(refused.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("--secret-file"));
}

#[test]
fn clients_can_use_tls() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [certificate, key] =
        ["certificate.pem", "key.pem"].map(|name| format!("{}/{name}", cluster.directory().display()));
    fs::write(&certificate, made.cert.pem()).unwrap();
    fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    cluster.start_node(0, &[("TESSERA_TLS_CERT", &certificate), ("TESSERA_TLS_KEY", &key)]);
    let url = format!("https://{}", cluster.address(0));
    cluster.tessera(&["init", "--nodes", "1", "--url", &url, "--ca-file", &certificate]);
    assert_eq!(cluster.get(0, "/healthz").status, 0, "plain HTTP is not served");
}
