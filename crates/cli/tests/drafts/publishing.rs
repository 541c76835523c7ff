//! What publishing a draft does, and when it is refused.

use serde_json::json;

use crate::Site;

#[test]
fn a_night_goes_live_as_one_version_and_a_retry_changes_nothing() {
    let site = Site::start(3);
    let release = |size| site.file("genes.ttl", &format!(":a :has [ :size 1 ] . :b :has [ :size {size} ] ."));
    site.ok("ingest --replace --graph x:genes", &release(2));
    site.update("--id old", "INSERT DATA { :old a :Gene }");
    for _ in 0..2 {
        site.ok("ingest --draft night --replace --graph x:genes", &release(3));
        site.ok("withdraw --draft night old", "");
        site.update("--draft night --id new", "INSERT { ?x a :Gene } WHERE { ?x :has [] }");
    }
    assert_eq!(site.lines("diff --draft night").len(), 7, "the blank node that stays keeps its label");
    let draft = site.json("GET", "/drafts/night");
    assert_eq!((draft["changes"].as_array().unwrap().len(), &draft["base"]), (3, &json!(1)));

    site.update("", "INSERT DATA { :live a :Gene }");
    assert!(site.fails("draft publish night --if-match 1", "").contains("not the latest"));
    let publish = format!("/drafts/night/publish?id={}", draft["id"].as_str().unwrap());
    let record = site.json("POST", &publish);
    assert_eq!(
        (&record["version"], &record["batches"][1], &record["withdrawn"]),
        (&json!(3), &json!("new"), &json!(["old"]))
    );
    assert_eq!(
        (&record["from_draft"]["draft"], &record["from_draft"]["forced"]),
        (&json!("night"), &json!(false))
    );
    assert_eq!(site.select("", "?x a :Gene"), "a b live");
    assert!(site.ok("report", "").contains("published version 3"));

    assert_eq!(site.json("POST", &publish), record);
    assert!(site.ok("ingest --draft night --replace --graph x:genes", &release(3)).contains("already saved"));
    site.ok("draft publish night", "");
    assert_eq!((site.json("GET", "/drafts"), site.latest()), (json!([]), 3));
    site.ok("withdraw new", "");
    site.ok("run", "");
    assert_eq!(site.select("", "?x a :Gene"), "live");
}

#[test]
fn an_update_is_published_only_if_it_would_still_do_the_same() {
    let site = Site::start(3);
    site.update("", "INSERT DATA { :Gene rdfs:subClassOf :Locus . :a a :Gene }");
    // (the update, a live change that it does not read, one that it does)
    let cases = [
        (
            "INSERT { ?x :seen 1 } WHERE { ?x a :Locus }",
            "INSERT DATA { :u a :Other }",
            "INSERT DATA { :b a :Gene }",
        ),
        (
            "INSERT { ?x :note [ :at ?now ] } WHERE { ?x a :Locus BIND(NOW() AS ?now) }",
            "INSERT DATA { :v a :Other }",
            "DELETE DATA { :b a :Gene }; INSERT DATA { :c a :Gene }",
        ),
        // Only together with the draft's first change does the live one reach the update.
        (
            "INSERT { ?x :seen 2 } WHERE { ?x a :Marked }",
            "INSERT DATA { :w a :Other }",
            "INSERT DATA { :d a :Rare }",
        ),
    ];
    for (update, harmless, conflicting) in cases {
        for name in ["passes", "fails"] {
            site.update(
                &format!("--draft {name}"),
                "INSERT DATA { :Rare rdfs:subClassOf :Marked . :r a :Rare }",
            );
            site.update(&format!("--draft {name}"), update);
            site.update(&format!("--draft {name}"), "DELETE DATA { :Rare rdfs:subClassOf :Marked }");
        }
        site.update("", harmless);
        site.ok("draft publish passes", "");
        site.update("--no-wait", conflicting);
        assert!(site.fails("draft publish fails", "").contains("another effect"), "{update}");
        assert!(site.json("GET", "/versions/latest")["from_draft"].is_null());
        site.ok("draft discard fails", "");
    }
}

#[test]
fn updates_of_one_draft_from_many_clients_take_effect_one_after_another() {
    let site = Site::start(3);
    site.update("", "INSERT DATA { :counter :is 0 }");
    let count = "DELETE { :counter :is ?n } INSERT { :counter :is ?next } WHERE { :counter :is ?n BIND(?n + 1 AS ?next) }";
    std::thread::scope(|scope| {
        for node in [0, 1, 2, 0] {
            let (site, options) = (&site, format!("--draft count --url {}", site.url(node, "")));
            scope.spawn(move || (0..3).for_each(|_| _ = site.update(&options, count)));
        }
    });
    assert_eq!(
        [site.select("--draft count", ":counter :is ?x"), site.select("", ":counter :is ?x")],
        ["12", "0"]
    );
    site.update("", "INSERT DATA { :other :is 0 }");
    site.ok("draft publish count", "");
    assert_eq!(site.select("", ":counter :is ?x"), "12");
}

#[test]
fn only_a_new_contradiction_stops_a_draft_and_force_is_recorded() {
    let site = Site::start(1);
    site.ok("admin rules owl-horst consistency", "");
    site.update("", "INSERT DATA { :Agreed owl:disjointWith :Refused . :old a :Agreed, :Refused . :a a :Agreed . :b a :Refused }");
    site.update("--draft fine", "INSERT DATA { :c a :Agreed . :alias owl:sameAs :old }");
    site.update("--draft merge", "INSERT DATA { :a owl:sameAs :link }");
    site.ok("draft publish fine", "");
    // On its own base the draft has no contradiction.
    site.update("", "INSERT DATA { :b owl:sameAs :link }");
    let refusal = site.ask("POST", "/drafts/merge/publish", "", "");
    assert!(refusal.status == 409 && refusal.text.contains("1 new contradiction of cax-dw"), "{refusal:?}");
    assert_eq!(site.latest(), 3);
    site.ok("draft publish merge --force", "");
    assert_eq!(site.json("GET", "/versions/4")["from_draft"]["forced"], true);
}

#[test]
fn parting_two_things_that_were_both_contradictory_brings_no_new_contradiction() {
    let site = Site::start(1);
    site.ok("admin rules owl-rl", "");
    let both = String::from_iter([":a", ":b", ":c"].map(|it| format!("{it} a :A, :B . ")));
    let others = String::from_iter((0..5000).map(|n| format!(":n{n} a :A . ")));
    site.update(
        "",
        &format!("INSERT DATA {{ :A owl:disjointWith :B . :a owl:sameAs :b . {both} {others} }}"),
    );
    site.update("--draft part", "DELETE DATA { :a owl:sameAs :b }");
    site.ok("draft publish part", "");
    assert_eq!(site.select("", ":a owl:sameAs ?x FILTER(?x != :a)"), "");
}

#[test]
fn only_a_new_violation_stops_a_draft() {
    let site = Site::start(1);
    let shapes = "PREFIX sh: <http://www.w3.org/ns/shacl#> :S sh:targetClass :Sample; sh:property [ sh:path :donor; sh:minCount 1 ] .";
    site.ok("admin shapes", &site.file("shapes.ttl", shapes));
    site.update("", "INSERT DATA { :old a :Sample }");
    site.update("--draft fine", "INSERT DATA { :a a :Sample; :donor :d }");
    site.update("--draft faulty", "INSERT DATA { :b a :Sample }");
    site.ok("draft publish fine", "");
    let refusal = site.ask("POST", "/drafts/faulty/publish", "", "");
    assert!(refusal.status == 409 && refusal.text.contains("violation"), "{refusal:?}");
    site.update("--draft faulty", "INSERT DATA { :b :donor :d }");
    site.ok("draft publish faulty", "");
}

#[test]
fn a_repeated_publication_gets_its_answer_after_restores() {
    let draft = |site: &Site, triple: &str| {
        site.update("--draft night", &format!("INSERT DATA {{ {triple} }}"));
        format!("/drafts/night/publish?id={}", site.json("GET", "/drafts/night")["id"].as_str().unwrap())
    };
    let mut site = Site::start(1);
    let path = draft(&site, ":a :p 1");
    let version = site.json("POST", &path)["version"].clone();
    for _ in 0..2 {
        let (backup, new) = (site.directory().join("backup").display().to_string(), Site::start(1));
        site.ok("backup", &backup);
        new.ok(&format!("restore --last-seen {}", site.latest()), &backup);
        site = new;
        let later = draft(&site, ":b :p 2");
        assert_eq!(site.json("POST", &path)["version"], version);
        site.ok("draft discard night", "");
        assert_eq!(site.ask("POST", &later, "", "").status, 404);
    }
    assert_eq!(site.select("", "?x :p []"), "a");
}

#[test]
fn a_repeated_publication_gets_its_answer_from_a_sealed_record() {
    let site = Site::sealing(1);
    site.update("--draft night", "INSERT DATA { :a :p 1 }");
    let path =
        format!("/drafts/night/publish?id={}", site.json("GET", "/drafts/night")["id"].as_str().unwrap());
    let first = site.json("POST", &path);
    // Its version would be kept for ten minutes.
    site.ok("admin purge", "");
    site.seal_first();
    assert_eq!(site.json("POST", &path), first);
    assert_eq!(site.ask("POST", &format!("{path}0"), "", "").status, 404);
}
