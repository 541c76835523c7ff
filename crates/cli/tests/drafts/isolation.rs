//! Who sees a draft, and who has to wait for it.

use tessera_testkit::cluster::{Cluster, request, retried, wait_until};

use crate::{PREFIXES, Site, TESSERA};

#[test]
fn each_command_sees_its_own_draft_and_no_other() {
    let site = Site::start(3);
    site.update("", "INSERT DATA { :Gene rdfs:subClassOf :Locus . :tp53 a :Gene }");
    for name in ["ann", "bob"] {
        let file =
            site.file(&format!("{name}.ttl"), &format!(":{name} a :Gene ; rdfs:label 'gene of {name}' ."));
        assert!(
            site.ok(&format!("ingest --id {name} --graph x:{name} --draft {name}"), &file)
                .contains("for draft")
        );
    }
    site.update("", "INSERT DATA { :brca1 a :Gene }");
    assert_eq!(site.select("", "?x a :Locus"), "brca1 tp53");
    for (name, other) in [("ann", "bob"), ("bob", "ann")] {
        assert_eq!(site.select(&format!("--draft {name}"), "?x a :Locus"), format!("{name} tp53"));
        for command in
            ["search gene", "export", "diff", "graphs", "batches", &format!("explain <x:{name}> a <x:Locus>")]
        {
            let output = site.ok(&format!("{command} --draft {name}"), "");
            assert!(output.contains(name) && !output.contains(other), "{command}: {output}");
        }
        let proof = site.ok(&format!("explain --json --draft {name} <x:{name}> a <x:Gene>"), "");
        assert_eq!(serde_json::from_str::<serde_json::Value>(&proof).unwrap()["batch"], name);
    }
    for command in ["search gene", "export", "diff", "graphs", "batches", "report", "status"] {
        assert!(!site.ok(command, "").contains("bob"), "{command}");
    }
    assert!(site.ok("report --draft ann", "").contains("since version 1"));
    assert!(site.ok("run --draft ann", "").contains("on version 2"));
    assert_eq!((site.select("--draft ann", "?x a :Locus").as_str(), site.latest()), ("ann brca1 tp53", 2));

    let tag =
        |draft| site.ask("GET", &format!("/sparql?query=ASK%7B%7D{draft}"), "", "").headers["etag"].clone();
    let mut tags = vec![tag(""), tag("&draft=ann"), tag("&draft=bob")];
    assert!(site.update("--draft ann", "DELETE WHERE { :tp53 a ?class }").contains("0 added, 1 deleted"));
    tags.push(tag("&draft=ann"));
    assert!((1..4).all(|at| !tags[..at].contains(&tags[at])), "{tags:?}");

    let cases = [
        ("GET", "/sparql?query=ASK%7B%7D&draft=eve", 404),
        ("GET", "/sparql?query=ASK%7B%7D&draft=ann&draft=bob", 400),
        ("GET", "/sparql?query=ASK%7B%7D&draft=bob&version=2", 409),
        ("GET", "/store?graph=x:ann&draft=ann", 200),
        ("GET", "/store?graph=x:ann", 404),
        ("GET", "/batches/ann", 404),
        ("GET", "/status?draft=ann", 400),
        ("POST", "/admin/purge?draft=ann", 400),
        ("POST", "/runs?draft=eve", 404),
        ("DELETE", "/store?default&draft=", 400),
        ("DELETE", "/store?default&draft=a%2Fb", 400),
        ("DELETE", "/batches/ann?draft=bob", 404),
    ];
    for (method, path, status) in cases {
        assert_eq!(site.ask(method, path, "", "").status, status, "{method} {path}");
    }
}

#[test]
fn a_token_that_may_not_write_sees_nothing_of_a_draft() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    let secret = site.file("secret", "");
    site.environment.push(("TESSERA_SECRET_FILE".into(), secret));
    let [reader, writer, admin] =
        ["read", "write", "admin"].map(|role| site.ok("token --role", role).trim().to_owned());
    site.environment.push(("TESSERA_TOKEN".into(), admin));
    site.start_all();
    site.ok("init --nodes 1", "");
    site.update("--draft edit", "INSERT DATA { :a a :Gene }");
    site.ok("admin rules --draft rules rdfs", "");
    let status = |token: &str, method, path: &str, form: &str| {
        let bearer = format!("Bearer {token}");
        let headers = [("authorization", &*bearer), ("content-type", "application/x-www-form-urlencoded")];
        retried(|| request(method, &site.url(0, path), &headers, form.as_bytes())).status
    };
    let mut cases = vec![
        ("GET", "/drafts".to_owned(), "", [403, 200]),
        ("GET", "/versions/latest/triples?draft=edit".into(), "", [403, 200]),
        ("GET", "/batches?dr%61ft=edit".into(), "", [403, 200]),
        ("POST", "/sparql".into(), "query=ASK{}&draft=edit", [403, 200]),
        ("GET", "/runs/1".into(), "", [404, 200]),
        ("POST", "/drafts/edit/publish?force=true".into(), "", [403, 403]),
        ("POST", "/drafts/rules/publish".into(), "", [403, 403]),
    ];
    // These are the numbers by which nodes know the closures of drafts.
    cases.extend(
        (0..8u64).map(|job| ("GET", format!("/versions/{}/triples", (1 << 63) + job), "", [404, 404])),
    );
    for (method, path, form, expected) in cases {
        assert_eq!([&reader, &writer].map(|token| status(token, method, &path, form)), expected, "{path}");
    }
}

#[test]
fn no_live_update_publication_or_other_draft_waits_for_the_end_of_a_long_run() {
    let mut site = Site(Cluster::stopped(TESSERA, 3));
    site.start_all();
    let rules = site.file("chain.n3", "{ ?a a :Reached . ?a :next ?b } => { ?b a :Reached } .");
    site.ok("init --nodes 3 --rules", &rules);
    site.update("", "INSERT DATA { :n0 a :Reached }");
    // Nearly each link takes a round, so this run does not end before it is cancelled.
    let chain = String::from_iter((0..300_000).map(|at| format!(":n{at} :next :n{} .\n", at + 1)));
    assert_eq!(
        site.ask("PUT", "/batches/night?draft=night", "text/turtle", &format!("{PREFIXES}{chain}")).status,
        201
    );
    let run = format!("/runs/{}", site.json("POST", "/runs?draft=night")["run"]);
    wait_until("the night has a checkpoint", || site.json("GET", &run)["round"].as_u64() > Some(5));

    site.update("", "INSERT DATA { :live a :Edit }");
    assert_eq!(site.json("GET", &run)["attempts"].as_array().unwrap().len(), 1, "it has lost no work");
    site.update("--draft small --no-wait", "INSERT DATA { :small a :Edit }");
    site.ok("draft publish small", "");
    assert_eq!(site.select("", "?x a :Edit"), "live small");

    wait_until("the night goes on", || {
        site.json("GET", &run)["attempts"][1]["from_round"].as_u64() > Some(0)
    });
    site.update("--draft preview", "INSERT DATA { :preview a :Edit }");
    assert_eq!(site.json("GET", &run)["state"], "running");
    site.ok("run --cancel --draft night", "");
    assert_eq!(site.json("GET", &run)["state"], "cancelled");
}
