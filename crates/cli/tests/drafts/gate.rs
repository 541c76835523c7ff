//! A draft is refused for every new violation and contradiction, and for no old one. `TESSERA_SEEDS=FROM..TO` chooses the seeds.

use fastrand::Rng;
use tessera_testkit::cluster::{Cluster, wait_until};

use crate::histories::seeds;
use crate::{Site, TESSERA};

impl Site {
    fn set_shapes(&self, options: &str, turtle: &str) {
        let file = self.file("shapes.ttl", &format!("PREFIX sh: <http://www.w3.org/ns/shacl#> {turtle}"));
        self.ok(&format!("admin shapes {options}"), &file);
    }

    fn refuses(&self, update: &str) -> bool {
        self.update("--draft edit", update);
        self.refusal_of("edit").is_some()
    }

    /// The results of a whole validation, without their origins.
    fn results(&self, options: &[&str]) -> Vec<String> {
        let shapes = self.directory().join("shapes.ttl").display().to_string();
        let report = self.command(&[&["validate", "--shapes", &shapes], options].concat()).output().unwrap();
        let report = String::from_utf8(report.stdout).unwrap();
        assert!(report.contains("sh:conforms"));
        let result = |it: &str| it.split("sh:sourceConstraint").next().unwrap().to_owned();
        report.split("a sh:ValidationResult").skip(1).map(result).collect()
    }
}

#[test]
fn the_verdict_on_violations_is_that_of_two_whole_validations() {
    let site = Site::sealing(1);
    site.set_shapes(
        "",
        ":S sh:targetNode :s0, :s1 ;
            sh:sparql [ sh:message '{?who}' ; sh:select 'SELECT $this ?who { $this <x:enrols> ?who FILTER(YEAR(NOW()) > 0) }' ] ;
            sh:sparql [ sh:message 'unnamed' ; sh:select 'SELECT $this { $this <x:loses> ?what }' ] ;
            sh:property [ sh:path :title ; sh:uniqueLang true ], [ sh:path :start ; sh:lessThan :visit ] .",
    );
    site.update("", "INSERT { ?s :start 9 ; :title 'a'@en, 'a'@de, 'a'@fr } WHERE { VALUES ?s { :s0 :s1 } }");
    for seed in seeds() {
        let mut random = Rng::with_seed(seed);
        for step in 0..14 {
            let (subject, n) = (random.u8(..2), random.usize(..3));
            let rest = match random.usize(..4) {
                3 => format!(":title 'b'@{}", ["en", "de", "fr"][n]),
                other => format!("{} {n}", [":enrols", ":loses", ":visit"][other]),
            };
            let edit = format!(
                "{} DATA {{ :s{subject} {rest} }}",
                if random.u8(..4) == 0 { "DELETE" } else { "INSERT" }
            );
            site.update("--draft edit", &edit);
            let (old, now) = (site.results(&[]), site.results(&["--draft", "edit"]));
            let count = |all: &[String], result| all.iter().filter(|it| *it == result).count();
            let has_new = now.iter().any(|it| count(&now, it) > count(&old, it));
            assert_eq!(site.refusal_of("edit").is_some(), has_new, "seed {seed}, step {step}: {edit}");
            site.update("", &edit);
        }
    }
}

#[test]
fn to_mend_one_violation_excuses_no_other_of_its_constraint() {
    let site = Site::start(1);
    site.set_shapes(
        "",
        ":S sh:targetNode :s ; sh:sparql [ sh:select 'SELECT $this ?who (NOW() AS ?at) (UUID() AS ?id) { $this <x:enrols> ?who }' ] ;
            sh:property [ sh:path :title ; sh:uniqueLang true ], [ sh:path :start ; sh:lessThan :visit ] .",
    );
    site.update("", "INSERT DATA { :s :start 9 ; :visit 1 ; :enrols :ann ; :title 'a'@en, 'b'@en, 'a'@de }");
    for (old, new) in
        [(":visit 1", ":visit 2"), (":enrols :ann", ":enrols :bob"), (":title 'b'@en", ":title 'b'@de")]
    {
        assert!(site.refuses(&format!("DELETE DATA {{ :s {old} }}; INSERT DATA {{ :s {new} }}")), "{new}");
    }
    assert!(!site.refuses("INSERT DATA { :s :visit 10 }"));
}

#[test]
fn the_verdict_on_a_clique_does_not_depend_on_the_names_of_its_members() {
    for has_shapes in [false, true] {
        let site = Site::start(1);
        match has_shapes {
            true => site.set_shapes("--infer", ":S sh:targetClass :Blood ; sh:not [ sh:class :Urine ] ."),
            false => drop(site.ok("admin rules owl-horst consistency", "")),
        }
        let names = ["a", "b", "c", "x", "y", "z"];
        let things =
            String::from_iter(names.map(|it| format!(":m{it} a :Blood, :Urine . :{it}1 a :Person . ")));
        site.update("", &format!("INSERT DATA {{ :Blood owl:disjointWith :Urine . {things} }}"));
        for name in names {
            assert!(site.refuses(&format!("INSERT DATA {{ :m{name} owl:sameAs :{name}1 }}")), "{name}");
            for edit in ["INSERT", "DELETE", "INSERT"] {
                assert!(
                    !site.refuses(&format!("{edit} DATA {{ :m{name} owl:sameAs :{name}2 }}")),
                    "{edit} {name}"
                );
            }
        }
        assert!(!site.refuses("INSERT DATA { :ma owl:sameAs :mz }"));
        assert!(!site.refuses("DELETE DATA { :ma owl:sameAs :mz }"));
    }
}

#[test]
fn the_old_violation_of_a_target_that_is_an_alias_stops_no_draft() {
    let site = Site::start(1);
    site.set_shapes("--infer", ":S sh:targetNode :b ; sh:path :consent ; sh:minCount 1 .");
    site.update("", "INSERT DATA { :a owl:sameAs :b }");
    assert!(!site.refuses("INSERT DATA { :b owl:sameAs :c }"));
    assert!(!site.refuses("DELETE DATA { :a owl:sameAs :b }"));
}

#[test]
fn a_shape_holds_whichever_names_its_terms_gain_or_lose() {
    let site = Site::start(1);
    site.set_shapes(
        "--infer",
        ":S sh:targetClass :Donor ; sh:path :consent ; sh:not [ sh:hasValue :refused ] .",
    );
    site.update("", "INSERT DATA { :old a :Donor ; :consent :refused }");
    let links = "DATA { :Donor owl:sameAs :Client . :consent owl:sameAs :answer . :refused owl:sameAs :no }";
    assert!(!site.refuses(&format!("INSERT {links}")));
    assert!(site.refuses("INSERT DATA { :new a :Donor ; :consent :refused }"));
    assert!(!site.refuses(&format!("DELETE {links}")));
}

#[test]
fn a_new_contradiction_is_found_among_any_number_of_old_ones() {
    for (things, rules) in [(300, 300), (120_000, 1)] {
        let site = Site::start(1);
        let own = site.file("own.n3", "{ ?x :misusedIn ?study } => { ?x <urn:tessera:violates> ?study } .");
        site.ok("admin rules rdfs", &own);
        let old = String::from_iter((0..things).map(|n| format!(":t{n} :misusedIn :study{} .\n", n % rules)));
        site.ok("ingest", &site.file("old.ttl", &old));
        site.ok("run", "");
        for n in 0..3 {
            // Equality takes a rebuild, and so other ids.
            site.ok("admin rules --draft edit owl-horst", &own);
            let study = if rules > 1 { rules + n } else { 0 };
            let new = format!("INSERT DATA {{ :new{n} :misusedIn :study{study} }}");
            site.update(
                "--draft edit --no-wait",
                &format!("DELETE DATA {{ :t0 :misusedIn :study0 }}; {new}"),
            );
            let refusal = site.refusal_of("edit").unwrap_or_default();
            assert!(
                refusal.contains(&format!("brings 1 new contradiction of <x:study{study}>: <x:new{n}>")),
                "{refusal}"
            );
        }
    }
}

const LIVING: &str = "INSERT DATA { GRAPH :trial { :Living owl:disjointWith :Dead . :ann a :Living . :old a :Living, :Dead } }";

#[test]
fn a_new_contradiction_under_the_rules_of_a_dataset_stops_a_draft() {
    let site = Site::start(1);
    site.ok("dataset create trial --graphs x:trial --rules owl-rl", "");
    site.update("", LIVING);
    assert!(!site.refuses("INSERT DATA { GRAPH :trial { :bob a :Dead } }"));
    site.update("--draft edit", "INSERT DATA { GRAPH :trial { :ann a :Dead } }");
    assert!(
        site.fails("draft publish edit", "")
            .contains("into dataset trial 1 new contradiction of cax-dw: <x:ann>")
    );
    site.update("", "INSERT DATA { :live :p 1 }");
    assert_eq!(site.select("--dataset trial", "?x a :Dead"), "bob old");
    site.ok("draft publish edit --force", "");
    assert_eq!(site.select("--dataset trial", "?x a :Dead"), "ann bob old");
}

#[test]
fn datasets_that_nobody_is_left_to_check_are_not_published_and_hold_up_no_write() {
    let mut site = Site(Cluster::stopped(TESSERA, 4));
    (0..3).for_each(|node| site.start_node(node, &[]));
    site.start_node(3, &[("TESSERA_FAILPOINTS", "draft-before-checking-datasets=crash")]);
    site.init();
    site.ok("dataset create trial --graphs x:trial --rules owl-rl", "");
    site.update("", LIVING);
    site.update("--draft edit", "INSERT DATA { GRAPH :trial { :ann a :Dead } }");
    wait_until("the publisher has crashed", || {
        site.send(3, "POST", "/drafts/edit/publish", "", "");
        site.log(3).contains("failpoint draft-before-checking")
    });
    site.wait_for_exit(3);
    site.update("", "INSERT DATA { :live :p 1 }");
    assert_eq!(site.select("--dataset trial", "?x a :Dead"), "old");
    assert!(site.refusal_of("edit").is_some());
}

#[test]
fn the_fault_of_a_blank_node_stays_old_under_a_new_label() {
    for shapes in [Some(""), Some("--infer"), None] {
        let site = Site::start(1);
        match shapes {
            Some(options) => {
                site.set_shapes(options, ":S sh:targetClass :Blood ; sh:not [ sh:class :Urine ] .")
            }
            None => drop(site.ok("admin rules owl-horst consistency", "")),
        }
        site.ok("dataset create public --graphs x:lab", "");
        let faulty = |owner: &str| format!(":{owner} :gave [ a :Blood, :Urine ] . ");
        let release = |options: &str, more: &str| {
            let file = site.file("lab.ttl", &format!(":Blood owl:disjointWith :Urine . {more}"));
            site.ok(&format!("ingest --replace --graph x:lab {options}"), &file);
        };
        release("", &faulty("ann"));
        site.ok("run", "");
        // (the rest of the next release, whether it brings a fault)
        for (more, is_new) in
            [(faulty("ann") + ":a :p 1 .", false), (faulty("bob"), true), (faulty("ann").repeat(2), true)]
        {
            release("--draft night", &more);
            assert_eq!(site.refusal_of("night").is_some(), is_new, "{shapes:?}: {more}");
        }
        site.update("--draft night", "COPY :lab TO :archive");
        // An unchanged structure would stay the one node that both graphs have.
        release("--draft night", ":ann :gave [ a :Blood, :Urine ; :p 2 ] .");
        assert!(site.refusal_of("night").is_some(), "{shapes:?}: the old node is still at fault");
    }
}

#[test]
fn a_count_that_comes_nearer_to_its_limit_is_no_new_violation() {
    let site = Site::start(1);
    site.update("", "INSERT DATA { :tube :donor 1, 2, 3 ; :most 1 ; :least 6 }");
    let (fewer, more) = ("DELETE DATA { :tube :donor 3 }", "INSERT DATA { :tube :donor 3, 4 }");
    // (what is selected, the condition, whether fewer and whether more are refused)
    for (selected, condition, expected) in [
        ("COUNT(?d) AS ?n", "HAVING(COUNT(?d) > 1)", [false, true]),
        ("COUNT(?d) AS ?value", "HAVING(COUNT(?d) != 6)", [true, false]),
        ("SUM(?d) AS ?n", "HAVING(!(SUM(?d) <= ?most))", [false, true]),
        ("COUNT(*) AS ?n", "HAVING(?least > COUNT(*))", [true, false]),
        ("COUNT(?d) AS ?n", "", [false, true]),
        ("COUNT(?d) AS ?n", "HAVING(COUNT(?d) < 0 || COUNT(?d) > ?most)", [false, true]),
        ("COUNT(?d) AS ?n", "HAVING(COUNT(?d) != ?least)", [true, false]),
        ("COUNT(?d) AS ?n", "HAVING(COUNT(?d) > 0 && COUNT(?d) * 2 < 10)", [true, true]),
        ("COUNT(?d) AS ?n", "HAVING(COUNT(DISTINCT ?d) < 5)", [true, true]),
    ] {
        let pattern = "$this <x:donor> ?d ; <x:most> ?most ; <x:least> ?least";
        let query =
            format!("SELECT $this ({selected}) {{ {pattern} }} GROUP BY $this ?most ?least {condition}");
        site.set_shapes("", &format!(":S sh:targetNode :tube ; sh:sparql [ sh:select '{query}' ] ."));
        for (edit, is_refused) in [fewer, more].into_iter().zip(expected) {
            assert_eq!(site.refuses(edit), is_refused, "{query}: {edit}");
            site.update("", "DELETE DATA { :tube :donor 4 }; INSERT DATA { :tube :donor 3 }");
        }
    }
}

#[test]
fn one_count_excuses_no_other() {
    let site = Site::start(1);
    let [refusers, minors] = ["refusers", "minors"]
        .map(|it| format!("{{ SELECT $this (COUNT(*) AS ?{it}) {{ $this <x:{it}> [] }} GROUP BY $this }}"));
    let query = format!("SELECT $this ?refusers ?minors {{ {refusers} UNION {minors} }}");
    site.set_shapes("", &format!(":S sh:targetNode :study ; sh:sparql [ sh:select '{query}' ] ."));
    site.update("", "INSERT DATA { :study :refusers :ann }");
    assert!(site.refuses("DELETE DATA { :study :refusers :ann }; INSERT DATA { :study :minors :kim }"));
}

#[test]
fn a_count_does_not_take_the_limit_of_another_with_its_name() {
    let site = Site::start(1);
    let [few, many] = ["< 5", "> 100"].map(|test| {
        format!("{{ SELECT $this (COUNT(?d) AS ?n) {{ $this <x:donor> ?d }} GROUP BY $this HAVING(COUNT(?d) {test}) }}")
    });
    let query = format!("SELECT $this ?n {{ {few} UNION {many} }}");
    site.set_shapes("", &format!(":S sh:targetNode :pool ; sh:sparql [ sh:select '{query}' ] ."));
    site.update("", "INSERT DATA { :pool :donor 1, 2, 3, 4 }");
    assert!(site.refuses("DELETE DATA { :pool :donor 2, 3, 4 }"));
}
