//! A dataset whose run fails, and what is said of datasets.

use tessera_testkit::cluster::Cluster;

use crate::{PREFIXES, Site, TESSERA};

const RULES: &str = "{ ?filter :pattern ?pattern . ?thing :name ?name . ?name <http://www.w3.org/2000/10/swap/string#matches> ?pattern }
    => { ?filter :finds ?thing } .";
const TOO_LARGE: &str = "DATA { GRAPH :study { :bad :pattern '(.{1000}){1000}' } }";

#[test]
fn a_dataset_whose_run_fails_holds_up_nothing_and_is_unreadable_until_it_is_mended() {
    let site = Site::start(3);
    site.ok("dataset create study --graphs x:study --rules", &site.file("filters.n3", RULES));
    site.ok("dataset create ward --graphs x:ward", "");
    site.update("", "INSERT DATA { GRAPH :study { :thing :name 'kinase' . :good :pattern 'kin' } }");
    site.update("--draft breaking", &format!("INSERT {TOO_LARGE}"));
    assert!(site.fails("draft publish breaking", "").contains("in dataset study"));

    site.update("", &format!("INSERT {TOO_LARGE}"));
    let steps: [&dyn Fn() -> String; 6] = [
        &|| site.update("", "INSERT DATA { GRAPH :ward { :ada :is :admitted } }"),
        &|| site.update("", "INSERT DATA { GRAPH :study { :second :name 'kin' } }"),
        &|| {
            site.update("--draft d", "INSERT DATA { GRAPH :study { :third :name 'kin' } }");
            let attempts =
                || (0..3).map(|node| site.log(node).matches("an attempt has started").count()).sum::<usize>();
            let (before, said) = (attempts(), site.ok("draft publish d", ""));
            // The dataset has had one run, and no second while live writes waited.
            let run = site.json("GET", "/status")["last_run"].as_u64().unwrap() + 1;
            let own = site.json("GET", &format!("/runs/{run}"))["attempts"].as_array().unwrap().len();
            assert!(attempts() - before <= own);
            said
        },
        &|| site.ok("run --rebuild", ""),
        &|| site.ok("admin purge", ""),
        &|| site.ok("run", ""),
    ];
    for (number, step) in steps.into_iter().enumerate() {
        let before = site.latest();
        step();
        assert!(site.latest() > before, "step {number}");
        for path in ["sparql?query=ASK%7B%7D", "versions/latest/triples", "versions/latest/changes"] {
            tessera_testkit::cluster::wait_until("the dataset says why it cannot be read", || {
                let answer = site.get(0, &format!("/datasets/study/{path}"));
                assert_eq!(answer.status, 503, "step {number}: {answer:?}");
                answer.text.contains("until it is mended")
            });
        }
        assert_eq!(site.select("--dataset ward", ":ada :is ?x"), "admitted");
    }
    assert!(site.ok("status", "").contains("too large to compile"));

    site.update("", &format!("DELETE {TOO_LARGE}"));
    assert_eq!(site.select("--dataset study", ":good :finds ?x"), "second thing third");
    site.ok("verify --dataset study", "");
    assert!(!site.ok("status", "").contains("mended"));
}

#[test]
fn a_dataset_that_is_mended_during_the_run_in_which_it_failed_comes_back_unasked() {
    let mut site = Site::start(1);
    site.ok("dataset create study --graphs x:study --rules", &site.file("filters.n3", RULES));
    site.update("", "INSERT DATA { GRAPH :study { :thing :name 'kinase' . :good :pattern 'kin' } }");
    site.kill(0);
    site.start_node(0, &[("TESSERA_FAILPOINTS", "worker-after-round=sleep:1500")]);
    site.wait_ready();
    site.update("--no-wait", &format!("INSERT {TOO_LARGE}"));
    site.json("POST", "/runs");
    tessera_testkit::cluster::wait_until("the dataset has failed", || {
        (1..20).any(|run| site.get(0, &format!("/runs/{run}")).json()["state"] == "failed")
    });
    site.update("", &format!("DELETE {TOO_LARGE}"));
    tessera_testkit::cluster::wait_until("the dataset can be read", || {
        site.get(0, "/datasets/study/versions/latest/triples").status == 200
    });
    assert_eq!(site.select("--dataset study", ":good :finds ?x"), "thing");
}

#[test]
fn a_dataset_tells_its_rules_and_keeps_the_dates_of_its_versions() {
    let site = Site::start(1);
    let consent =
        site.file("consent.srl", "RULE { ?s a :Unusable } WHERE { ?s a :Sample NOT { ?s :consent ?c } }");
    site.ok("admin rules rdfs", &consent);
    let created = site.command(&["dataset", "create", "lab", "--graphs", "x:lab"]).output().unwrap();
    assert!(String::from_utf8_lossy(&created.stderr).contains("consent.srl"));
    assert!(site.ok("dataset list", "").contains("the cluster's rdfs "));
    tessera_testkit::cluster::wait_until("the first version is dropped", || {
        site.update("", "INSERT DATA { GRAPH :lab { [] a :Sample } }");
        site.latest() > 4 && site.json("GET", "/datasets/lab/versions/1")["triples"].is_null()
    });
    assert!(site.json("GET", "/datasets/lab/versions/1")["published_at"].is_string());
}

#[test]
fn a_draft_that_mends_a_dataset_brings_no_contradiction_into_it() {
    let site = Site::start(1);
    let create = "dataset create study --graphs x:study --rules owl-rl --rules consistency --rules";
    site.ok(create, &site.file("filters.n3", RULES));
    site.update(
        "",
        &format!("INSERT DATA {{ GRAPH :study {{ :thing :name 'kinase' }} }}; INSERT {TOO_LARGE}"),
    );
    site.update(
        "--draft d",
        &format!("DELETE {TOO_LARGE}; INSERT DATA {{ GRAPH :study {{ :a a owl:Nothing }} }}"),
    );
    assert!(site.fails("draft publish d", "").contains("into dataset study"));
    site.update("--draft sound", &format!("DELETE {TOO_LARGE}"));
    site.ok("draft publish sound", "");
}

#[test]
fn a_confined_writer_mends_her_dataset_and_others_are_erased_meanwhile() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    let secret = site.file("secret", "");
    site.environment.push(("TESSERA_SECRET_FILE".into(), secret));
    let [admin, ann] =
        ["admin", "write --name ann --dataset study"].map(|it| site.ok(&format!("token --role {it}"), ""));
    site.environment.push(("TESSERA_TOKEN".into(), admin.trim().to_owned()));
    site.start_all();
    site.ok("init --nodes 1", "");
    site.ok(
        "dataset create study --graphs x:study --rules owl-horst --rules",
        &site.file("filters.n3", RULES),
    );
    site.ok(
        "dataset create plain --graphs x:study urn:tessera:unnamed --rules",
        &site.file("filters.n3", RULES),
    );
    let bad = ":bad :pattern '(.{1000}){1000}'";
    site.update(
        "",
        &format!("INSERT DATA {{ GRAPH :study {{ :thing :name 'kinase' }} GRAPH :hidden {{ {bad} }} }}"),
    );
    let as_ann = |words: &[&str]| {
        let output = site.command(words).env("TESSERA_TOKEN", ann.trim()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    for mend in [format!("DELETE {TOO_LARGE}"), format!("DELETE DATA {{ {bad} }}")] {
        site.update("", &format!("INSERT {TOO_LARGE}; INSERT DATA {{ :ben :bed 1 }}"));
        assert!(as_ann(&["status"]).contains("until it is mended"));
        site.ok("erase --yes <x:ben>", "");
        site.update("", "INSERT DATA { GRAPH :study { :cy :name 'Cy' } }");
        site.ok("erase --yes <x:cy>", "");
        site.ok("admin block --undo <x:ben> <x:cy>", "");
        for axiom in ["a owl:FunctionalProperty", "rdfs:subPropertyOf owl:sameAs"] {
            site.update("", &format!("INSERT DATA {{ GRAPH :study {{ :finds {axiom} }} }}"));
            assert!(site.fails("erase --yes <x:thing>", "").contains("not all aliases"));
            site.update("", &format!("DELETE DATA {{ GRAPH :study {{ :finds {axiom} }} }}"));
        }
        as_ann(&["update", &format!("{PREFIXES}{mend}")]);
        assert_eq!(site.select("--dataset study", "?x :name []"), "thing");
        assert_eq!(site.select("", "GRAPH ?x { :bad ?p ?o }"), "hidden");
    }
}
