//! Tokens, secrets, TLS, pages of other origins, and the audit log.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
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

    let secret = cluster.directory().join("secret");
    std::fs::write(&secret, "a secret that is long enough").unwrap();
    for (options, status) in [(&[][..], 2), (&["--behind-tls-proxy"], 0)] {
        let mut node = cluster.command(&["node", "--stop-with-stdin", "--listen", &listen, "--secret-file"]);
        let ended = node.arg(&secret).args(options).arg("--data").arg(cluster.data(0)).output().unwrap();
        assert_eq!(ended.status.code(), Some(status), "{ended:?}");
        assert_eq!(String::from_utf8_lossy(&ended.stderr).contains("--tls-cert"), status == 2);
    }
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
    cluster.tessera(&["status", "--url", &cluster.address(0), "--ca-file", &certificate]);
}

#[test]
fn a_secret_that_can_be_guessed_is_refused() {
    let cluster = Cluster::stopped(TESSERA, 1);
    let secret = cluster.directory().join("secret");
    for (text, is_accepted) in [("a", false), ("fifteen letters \n", false), ("sixteen letters!", true)] {
        fs::write(&secret, text).unwrap();
        let made =
            cluster.command(&["token", "--role", "read", "--secret-file"]).arg(&secret).output().unwrap();
        assert_eq!(made.status.success(), is_accepted, "{made:?}");
    }
}

#[test]
fn other_users_cannot_read_a_data_directory_even_an_old_one() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let data = cluster.data(0);
    let mode = || data.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(), 0o700);
    cluster.kill(0);
    fs::set_permissions(&data, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.start_all();
    cluster.wait_ready();
    assert_eq!(mode(), 0o750);
}

#[test]
fn other_users_cannot_read_a_backup_even_in_an_old_place() {
    let cluster = Cluster::start(TESSERA, 1);
    retried(|| cluster.put_batch(0, "data", "<x:s> <x:p> <x:o> ."));
    let folders = ["", "chunks", "manifests"].map(|name| cluster.directory().join("backups").join(name));
    let rights_of_others = || {
        cluster.tessera(&["backup", folders[0].to_str().unwrap()]);
        folders.each_ref().map(|folder| folder.metadata().unwrap().permissions().mode() & 0o7)
    };
    assert_eq!(rights_of_others(), [0, 0, 0]);
    folders.iter().for_each(|folder| fs::set_permissions(folder, fs::Permissions::from_mode(0o755)).unwrap());
    assert_eq!(rights_of_others(), [5, 0, 0]);
}

/// A cluster of one node that has a secret and logs JSON, and a token of alice's with each role.
fn guarded_cluster(failpoints: &str) -> (Cluster, [String; 3]) {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.environment.push(("TESSERA_FAILPOINTS".into(), failpoints.into()));
    let secret = cluster.directory().join("secret");
    fs::write(&secret, "the right secret, at length").unwrap();
    cluster.environment.push(("TESSERA_SECRET_FILE".into(), secret.to_str().unwrap().into()));
    let tokens = ["read", "write", "admin"]
        .map(|role| cluster.tessera(&["token", "--name", "alice", "--role", role]).trim().to_owned());
    cluster.environment.push(("TESSERA_TOKEN".into(), tokens[2].clone()));
    cluster
        .start_node(0, &[("TESSERA_LOG_JSON", "true"), ("TESSERA_CORS_ORIGINS", "https://Friend.example/")]);
    cluster.tessera(&["init", "--nodes", "1"]);
    (cluster, tokens)
}

fn basic(password: &str) -> String {
    format!("Basic {}", BASE64_STANDARD.encode(format!("mallory:{password}")))
}

#[test]
fn a_token_may_be_a_password_and_each_change_is_logged_under_its_name() {
    let (cluster, [read, write, _]) = guarded_cluster("");
    let send = |method, path, password: &str, (name, value), body: &str| {
        let media_type = if path == "/sparql" { "application/x-www-form-urlencoded" } else { "text/turtle" };
        let headers = [("authorization", &*basic(password)), ("content-type", media_type), (name, value)];
        retried(|| request(method, &cluster.url(0, path), &headers, body.as_bytes()))
    };
    let (tool, update) = (("user-agent", "curl"), "update=INSERT DATA { <a:s> <a:p> 'private' }");
    let challenges = |agent| {
        let headers = send("GET", "/status", "wrong", ("user-agent", agent), "").headers;
        Vec::from_iter(headers.get_all("www-authenticate").iter().map(|it| it.to_str().unwrap().to_owned()))
    };
    assert_eq!(challenges("curl"), [r#"Basic realm="tessera""#]);
    assert_eq!(challenges("Mozilla/5.0"), ["Bearer"]);
    assert_eq!(send("PUT", "/batches/a", "wrong", tool, "").status, 401);
    assert_eq!(send("POST", "/sparql", &read, tool, "query=ASK {}").status, 200);
    assert_eq!(send("POST", "/sparql", &read, ("tessera-batch", "refused"), update).status, 403);
    assert_eq!(send("POST", "/sparql", &write, ("tessera-batch", "u"), update).status, 200);
    assert_eq!(send("PUT", "/batches/a?graph=a:g", &write, tool, "").status, 201);
    assert_eq!(send("DELETE", "/batches/a", &write, ("origin", "https://foe.example"), "").status, 403);
    cluster.tessera(&["admin", "rules", "rdfs"]);
    assert_eq!(send("GET", "/batches", &read, tool, "").json()[0]["sender"], "alice at 127.0.0.1");

    for path in ["/versions/1/triples?_=private&form=canonical", "/versions/1", "/admin/backup"] {
        send("GET", path, &read, tool, "");
    }
    send("GET", "/batches/a/content", &write, tool, "");
    assert_eq!(send("POST", "/runs?access_token=private", &write, tool, "").status, 400);

    let log = cluster.log(0);
    let lines = log.lines().flat_map(serde_json::from_str::<Value>);
    let changes = lines.filter(|line| line["target"] == "tessera::audit" && line["fields"]["status"] != 503);
    let fields = ["who", "role", "method", "uri", "change", "status"];
    let expected = json!([
        ["alice", "admin", "POST", "/admin/init", null, 200],
        ["alice", "read", "POST", "/sparql", null, 200],
        ["alice", "read", "POST", "/sparql", "batch refused", 403],
        ["alice", "write", "POST", "/sparql", "batch u", 200],
        ["alice", "write", "PUT", "/batches/a?graph=a:g", null, 201],
        ["alice", "read", "DELETE", "/batches/a", null, 403],
        ["alice", "admin", "PUT", "/admin/rules", "rdfs", 200],
        ["alice", "read", "GET", "/versions/1/triples?form=canonical", null, 200],
        ["alice", "read", "GET", "/admin/backup", null, 403],
        ["alice", "write", "GET", "/batches/a/content", null, 200],
        ["alice", "write", "POST", "/runs", null, 400],
    ]);
    assert_eq!(Value::from_iter(changes.map(|line| json!(fields.map(|it| &line["fields"][it])))), expected);
    assert!(!log.contains("private") && !log.contains(&write));
}

#[test]
fn no_spelling_and_no_refusal_keeps_a_request_out_of_the_audit_log() {
    let (cluster, [read, ..]) = guarded_cluster("");
    let (form, update) = ("application/x-www-form-urlencoded", "application/sparql-update");
    // (method, path, media type, body, batch, the URI that is logged)
    let cases = [
        ("GET", "/store?%67raph=x:g&%74=private", form, "", "a", Some("/store?graph=x:g")),
        ("POST", "/sparql", update, "CLEAR ALL", "..", Some("/sparql")),
        ("POST", "/sparql?timeout=soon", form, "query=ASK {}", "a", None),
        ("POST", "/sparql?timeout=soon", form, "upd%61te=CLEAR ALL", "a", Some("/sparql")),
        ("POST", "/sparql", form, "wait=long&update=CLEAR ALL", "a", Some("/sparql")),
        ("GET", "/sparql?wait=true&update=CLEAR+ALL", form, "", "a", Some("/sparql?wait=true")),
    ];
    for (method, path, media_type, body, batch, _) in cases {
        let headers =
            [("authorization", &*basic(&read)), ("content-type", media_type), ("tessera-batch", batch)];
        retried(|| request(method, &cluster.url(0, path), &headers, body.as_bytes()));
    }
    let log = cluster.log(0);
    let lines = log.lines().flat_map(serde_json::from_str::<Value>).map(|line| line["fields"].clone());
    let logged = lines.filter(|it| it["role"] == "read" && it["status"] != 503).map(|it| it["uri"].clone());
    assert_eq!(Vec::from_iter(logged), Vec::from_iter(cases.iter().filter_map(|case| case.5)));
}

#[test]
fn only_pages_of_named_origins_may_read_answers() {
    let (cluster, [read, ..]) = guarded_cluster("");
    let (url, bearer) = (cluster.url(0, "/sparql?query=ASK%7B%7D"), format!("Bearer {read}"));
    for (origin, is_allowed) in [("https://friend.example", true), ("https://friend.example.foe", false)] {
        let preflight =
            [("access-control-request-method", "POST"), ("access-control-request-headers", "authorization")];
        let cases = [
            ("OPTIONS", &preflight[..], 200),
            ("GET", &[("authorization", &bearer)], 200),
            ("GET", &[], 401),
        ];
        for (method, headers, status) in cases {
            let answer = retried(|| request(method, &url, &[headers, &[("origin", origin)]].concat(), &[]));
            let allowed = answer.headers.get("access-control-allow-origin").map(|it| it.to_str().unwrap());
            assert_eq!((answer.status, allowed), (status, is_allowed.then_some(origin)), "{method}");
            assert!(method == "GET" || answer.headers["access-control-allow-headers"] == "authorization");
        }
    }
    for origin in ["*", "https://*.example", "friend.example", "https://friend.example/page"] {
        let refused = cluster.command(&["node", "--cors-origins", origin]).output().unwrap();
        assert!(String::from_utf8_lossy(&refused.stderr).contains("no wildcard"), "{origin}");
    }
}

#[test]
fn without_a_secret_a_node_answers_only_under_names_that_it_knows() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_ALLOW_HOST", "proxy.example")]);
    cluster.init();
    let known =
        ["localhost:1", "10.0.0.1", "[::1]", "[::1]:7400", "Proxy.Example.:443"].map(|host| (host, 200));
    let foreign =
        ["foe.example:7400", "localhost.foe.example", "127.0.0.1.foe.example"].map(|host| (host, 403));
    for (host, status) in known.into_iter().chain(foreign) {
        let answer = retried(|| request("GET", &cluster.url(0, "/status"), &[("host", host)], &[]));
        assert_eq!(answer.status, status, "{host}");
    }
}

#[test]
fn without_a_secret_only_the_node_s_own_pages_may_write() {
    let cluster = Cluster::start(TESSERA, 1);
    let own = cluster.url(0, "");
    let cases = [
        (&*own, "same-origin", 200),
        (&own, "", 200),
        (&own.replace("http:", "https:"), "cross-site", 403),
        ("http://127.0.0.1:1", "same-site", 403),
        ("http://foe.example", "", 403),
        ("null", "", 403),
    ];
    for (origin, site, status) in cases {
        let headers =
            [("origin", origin), ("sec-fetch-site", site), ("content-type", "application/sparql-update")];
        let answer = retried(|| {
            request("POST", &cluster.url(0, "/sparql"), &headers, b"INSERT DATA { <e:s> <e:p> 1 }")
        });
        assert_eq!(answer.status, status, "{origin} {site}");
        // Or else an answer in XML could become a page of the node's own, with a script.
        assert!(answer.headers["content-security-policy"].to_str().unwrap().contains("sandbox"));
    }
}

#[test]
fn only_an_admin_may_cancel_a_purge() {
    let (cluster, [_, write, admin]) = guarded_cluster("before-publication=sleep:600000");
    let send = |method, path: &str, token: &str| {
        let headers = [("authorization", &*basic(token)), ("content-type", "text/turtle")];
        retried(|| request(method, &cluster.url(0, path), &headers, b"<a:s> <a:p> 1 ."))
    };
    assert_eq!(send("PUT", "/batches/a", &write).status, 201);
    let run = format!("/runs/{}", send("POST", "/admin/purge", &admin).json()["run"]);
    assert_eq!(send("DELETE", &run, &write).status, 403);
    assert_eq!(send("DELETE", &run, &admin).json()["state"], "cancelled");
}
