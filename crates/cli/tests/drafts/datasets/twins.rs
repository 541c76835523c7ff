//! Two clusters that differ only outside a dataset must give a token that is confined to it the same answers, byte for byte.
//!
//! One of the two is never sent a hidden row. `TESSERA_SEEDS=FROM..TO` chooses the seeds.

use std::collections::BTreeSet;

use fastrand::Rng;
use serde_json::Value;
use tessera_testkit::cluster::{Cluster, request, retried};

use super::changes::{Change, GRAPHS, Row, random_rows, replay};
use crate::histories::seeds;
use crate::{PREFIXES, Site, TESSERA};

const STEPS: usize = 16;
const RULES: [&str; 3] = ["owl-horst", "owl-rl", "rdfs"];
const LABEL: &str = "<http://www.w3.org/2000/01/rdf-schema#label>";
const SHAPES: &str = "PREFIX sh: <http://www.w3.org/ns/shacl#> <x:S> sh:targetSubjectsOf <x:p> ; sh:path <x:p> ; sh:class <x:C0> .";
const QUERIES: [&str; 11] = [
    "SELECT * { ?s ?p ?o }",
    "SELECT * { GRAPH ?g { ?s ?p ?o } } LIMIT 5",
    "SELECT ?p (COUNT(*) AS ?n) { ?s ?p ?o } GROUP BY ?p",
    "SELECT * { ?a :p+ ?b . ?b a ?class OPTIONAL { ?a owl:sameAs ?same } }",
    "SELECT * { ?s rdfs:label ?label FILTER CONTAINS(?label, 'name') }",
    "SELECT * { ?s :age ?age FILTER(?age > 3) }",
    "SELECT * { :hidden ?p ?o . ?o ?q ?r }",
    "SELECT * { ?s :p ?o ; :age ?age }",
    "SELECT * FROM :secret FROM NAMED :shared { { ?s ?p ?o } UNION { GRAPH ?g {} } }",
    "SELECT * { :hidden :p* ?end GRAPH :secret {} }",
    "DESCRIBE :t0 :hidden",
];
const TIMES: [&str; 2] = ["published_at", "saved_ms"];

/// A cluster, and all that a confined token has been told there.
pub(super) struct Twin {
    pub site: Site,
    pub token: String,
    told: Vec<(String, String)>,
}

impl Twin {
    pub fn start(rules: &str) -> Self {
        let mut site = Site(Cluster::stopped(TESSERA, 1));
        let secret = site.file("secret", "");
        site.environment.push(("TESSERA_SECRET_FILE".into(), secret));
        let [admin, token] = ["admin --name operator", "write --name reader --dataset open"]
            .map(|it| site.ok(&format!("token --role {it}"), ""));
        site.environment.push(("TESSERA_TOKEN".into(), admin.trim().to_owned()));
        site.start_all();
        site.ok("init --nodes 1", "");
        site.ok("admin shapes", &site.file("shapes.ttl", SHAPES));
        site.ok(&format!("dataset create open --graphs x:open/* {rules}"), "");
        Self { site, token: format!("Bearer {}", token.trim()), told: Vec::new() }
    }

    pub fn latest(&self) -> u64 {
        let status =
            retried(|| request("GET", &self.site.url(0, "/status"), &[("authorization", &self.token)], b""));
        status.json()["version"].as_u64().unwrap()
    }

    /// Gives the body.
    pub fn fetch(&mut self, case: &str, media_type: &str, body: &str) -> String {
        let (method, target) = case.split_once(' ').unwrap();
        let target = target.replace('<', "%3C").replace('>', "%3E").replace('#', "%23").replace('"', "%22");
        let id = format!("own-{}", self.told.len());
        let mut headers = vec![("authorization", &*self.token), ("content-type", media_type)];
        headers.extend(
            (media_type.ends_with("update") || target.starts_with("/store"))
                .then_some(("tessera-batch", &*id)),
        );
        let answer = retried(|| request(method, &self.site.url(0, &target), &headers, body.as_bytes()));
        let mut text = answer.text.clone();
        if let Ok(mut json) = serde_json::from_str(&text) {
            blank_out_common(&mut json);
            text = json.to_string();
        } else if target.ends_with("plan=true") {
            // The parser draws the names of its own variables at random.
            let is_drawn = |word: &&str| word.starts_with('?') && word.len() > 20;
            text = text.split_inclusive([' ', '\n']).filter(|word| !is_drawn(word)).collect();
        } else if ["/triples", "/changes"].iter().any(|it| target.contains(it)) {
            // Several threads write these, in no order.
            let mut lines = Vec::from_iter(text.split_inclusive('\n'));
            lines.sort_unstable();
            text = lines.concat();
        }
        let headers = Vec::from_iter(
            answer.headers.iter().filter(|it| !["date", "etag", "content-length"].contains(&it.0.as_str())),
        );
        self.told.push((format!("{case} {body}"), format!("{} {headers:?}\n{text}", answer.status)));
        answer.text
    }

    pub fn read_everything(&mut self) {
        let mut get = |target: &str| self.fetch(&format!("GET {target}"), "", "");
        let version = serde_json::from_str::<Value>(&get("/status")).unwrap()["version"].as_u64().unwrap();
        for target in [
            "whoami",
            "queries",
            "batches",
            "graphs",
            "prefixes",
            "validation",
            "validation?infer=true",
            "sparql",
        ] {
            get(&format!("/{target}"));
        }
        for end in [
            "",
            "/report",
            "/changes",
            "/changes?form=canonical",
            "/changes?since=0",
            "/triples?form=canonical",
        ] {
            get(&format!("/versions/{version}{end}"));
        }
        get("/versions/latest");
        get("/graphs?limit=1");
        get(&format!("/versions/latest/changes?since={}", version.saturating_sub(5)));
        GRAPHS.iter().for_each(|graph| _ = get(&format!("/store?graph={graph}")));
        let closure = get("/versions/latest/triples");
        let facts = BTreeSet::from_iter(closure.lines().chain(["<x:hidden> <x:p> <x:t0> ."]));
        for fact in facts.iter().step_by(facts.len().div_ceil(8)) {
            let [s, p, o, _] = Vec::from_iter(fact.split(' '))[..] else { panic!("{fact}") };
            get(&format!("/explain?s={s}&p={p}&o={o}"));
        }
        for (query, options) in QUERIES.iter().flat_map(|it| {
            ["", "?same-as=canonical", "?infer=false", "?plan=true"].map(|options| (it, options))
        }) {
            self.fetch(
                &format!("POST /sparql{options}"),
                "application/sparql-query",
                &format!("{PREFIXES}{query}"),
            );
        }
        self.fetch("POST /validation", "text/turtle", SHAPES);
    }

    #[track_caller]
    pub fn assert_told_the_same(&self, other: &Self, when: &str) {
        for ((case, one), (_, other)) in self.told.iter().zip(&other.told) {
            assert!(one == other, "{when}: {case}\n{one}\n\n{other}");
        }
    }

    /// It also asks about a batch that only one of the clusters has.
    fn write(&mut self, step: usize, triple: &str) {
        let (own, text) = (format!("mine-{step}"), format!("{triple} ."));
        self.fetch(
            &format!("PUT /batches/{own}?graph=x:open/own"),
            "text/turtle",
            &format!("PREFIX ward: <x:own/> {text}"),
        );
        for graph in ["x:open/a", "x:open/own", "x:secret"] {
            self.fetch(&format!("GET /holdings?graph={graph}&by-hand=true"), "", "");
        }
        self.fetch("GET /sources?corrections=true", "", "");
        self.fetch("GET /parts", "", "");
        self.fetch("GET /corrections", "", "");
        self.fetch("DELETE /corrections/hidden-0", "", "");
        self.fetch("GET /obo-iris", "", "");
        self.fetch("GET /runs/last-cancellation", "", "");
        let started: Value = serde_json::from_str(&self.fetch("POST /runs", "", "")).unwrap();
        self.fetch(&format!("GET /runs/{}?wait_ms=60000", started["run"]), "", "");
        for method in ["POST", "PUT", "DELETE"] {
            let body = if method == "DELETE" { "" } else { &text };
            ["x:open/own", "x:secret"].iter().for_each(|graph| {
                _ = self.fetch(&format!("{method} /store?graph={graph}"), "text/turtle", body)
            });
        }
        let copy = "INSERT { GRAPH <x:open/own> { ?s <x:seen> ?o } } WHERE { ?s a ?o }";
        for update in [copy, "DELETE DATA { <x:hidden> <x:p> <x:t0> }", "DELETE WHERE { ?s <x:seen> ?o }"] {
            self.fetch("POST /sparql", "application/sparql-update", update);
        }
        for id in [&*own, "hidden-0"] {
            ["", "/content", "/undone-by", "/withdrawal"]
                .iter()
                .for_each(|end| _ = self.fetch(&format!("GET /batches/{id}{end}"), "", ""));
            self.fetch(&format!("DELETE /batches/{id}"), "", "");
        }
        for _ in 0..2 {
            self.fetch(
                &format!("PUT /batches/hidden-{step}?graph=x:open/own"),
                "text/turtle",
                "[] a <x:C0> .",
            );
        }
        self.fetch(&format!("POST /versions/{}/verify?progress=true", self.latest()), "", "");
        self.fetch("DELETE /queries/1f", "", "");
        self.site.ok("run", "");
    }

    /// The operations that the description opens to such a token, and that it has not tried.
    fn untried(&self) -> Vec<String> {
        let description: Value = serde_yaml_ng::from_str(&self.site.get(0, "/openapi.yaml").text).unwrap();
        let words = |case: &str| Vec::from_iter(case.split('/').map(str::to_lowercase));
        let tried = self
            .told
            .iter()
            .map(|(case, _)| words(&Vec::from_iter(case.split([' ', '?']).take(2)).join(" ")));
        let (tried, mut untried) = (BTreeSet::from_iter(tried), Vec::new());
        for (path, item) in description["paths"].as_object().unwrap() {
            let open = item
                .as_object()
                .unwrap()
                .iter()
                .filter(|(_, it)| it["x-confined"].to_string().contains("datasets"));
            untried.extend(open.map(|(method, _)| format!("{method} {path}")));
        }
        let fits = |case: &[String], template: &[String]| {
            case.len() == template.len()
                && case.iter().zip(template).all(|(it, part)| it == part || part.starts_with('{'))
        };
        untried.retain(|template| !tried.iter().any(|case| fits(case, &words(template))));
        untried
    }
}

/// A purge may have published the waiting changes first in only one of the two. They are to have the same numbers of versions.
pub(super) fn even_out_after_purge(mut twins: [&Twin; 2]) {
    twins.sort_by_key(|twin| twin.latest());
    if twins[0].latest() < twins[1].latest() {
        twins[0].site.ok("admin purge", "");
        // A purge forgets the changes from before the last one, so both end with two in a row.
        twins.iter().for_each(|twin| drop(twin.site.ok("admin purge", "")));
    }
}

fn blank_out_common(json: &mut Value) {
    match json {
        Value::Object(fields) => {
            fields.retain(|name, _| !TIMES.contains(&name.as_str()));
            fields.values_mut().for_each(blank_out_common);
        }
        Value::Array(items) => items.iter_mut().for_each(blank_out_common),
        _ => {}
    }
}

/// Rows that change no graph of the dataset, though some delete from every graph.
fn hidden_rows(random: &mut Rng, step: usize, all: &[Change]) -> Vec<Row> {
    let mut rows = random_rows(random, step, &GRAPHS[2..], &replay(all, "*"));
    rows.retain(|row| !matches!(row, Row::DeleteEverywhere(_)));
    let age = format!("<x:age> \"{step}\"^^<http://www.w3.org/2001/XMLSchema#integer>");
    for rest in [format!("<x:p> <x:t{}>", random.u8(..7)), format!("{LABEL} \"a-hidden-name\""), age] {
        let triple = format!("<x:hidden> {rest}");
        rows.push(if random.u8(..3) == 0 {
            Row::DeleteEverywhere(triple)
        } else {
            Row::Add(triple, GRAPHS[3])
        });
    }
    rows
}

#[test]
fn a_confined_token_cannot_tell_two_clusters_apart_that_differ_only_outside_its_dataset() {
    for seed in seeds() {
        let mut random = Rng::with_seed(seed);
        let rules = RULES.get(random.usize(..5)).map(|it| format!("--rules {it}")).unwrap_or_default();
        let ([mut bare, mut full], mut all, mut purged) =
            ([(); 2].map(|()| Twin::start(&rules)), Vec::new(), 0);
        full.site.ok(
            "ingest --graph x:secret",
            &full.site.file("ward.ttl", "PREFIX ward: <x:ward/> [] a ward:Bed ."),
        );
        for step in 0..STEPS {
            let hidden = Change::Batch(format!("hidden-{step}"), hidden_rows(&mut random, step, &all));
            full.site.save(&hidden, "");
            if random.u8(..3) == 0 {
                // The two are to have the same numbers of versions.
                bare.site.update("", "INSERT DATA {}");
                full.site.ok("run", "");
            }
            let mut rows = random_rows(&mut random, step, &GRAPHS[..2], &replay(&all, "x:open/*"));
            rows.extend(
                random
                    .bool()
                    .then(|| Row::Add(format!("<x:t{}> {LABEL} \"name-{step}\"", step % 7), GRAPHS[0])),
            );
            let open = Change::Batch(format!("open-{step}"), rows.clone());
            if random.u8(..3) == 0 && !matches!(rows[0], Row::Clear(_)) {
                rows.splice(..0, hidden_rows(&mut random, step, &all));
            }
            all.extend([hidden, Change::Batch(format!("open-{step}"), rows)]);
            full.site.save(all.last().unwrap(), "");
            // A deletion without a graph has the hidden changes that it reads published first.
            while bare.latest() < full.latest() {
                bare.site.update("", "INSERT DATA {}");
            }
            bare.site.save(&open, "");

            let (choice, earlier) = (random.u8(..12), random.usize(purged..=step));
            if choice == 0 {
                full.site.ok("withdraw", &format!("hidden-{earlier}"));
            }
            let triple = crate::histories::triple(&mut random, step);
            for twin in [&mut bare, &mut full] {
                match choice {
                    1 => drop(twin.site.ok("withdraw", &format!("open-{earlier}"))),
                    2 => drop(twin.site.ok("admin rules", RULES[earlier % 3])),
                    3 => (_, purged) = (twin.site.ok("admin purge", ""), step + 1),
                    4 => drop(twin.site.ok("run --rebuild", "")),
                    _ => {}
                }
                twin.site.ok("run", "");
            }
            if choice == 3 {
                even_out_after_purge([&bare, &full]);
            }
            for twin in [&mut bare, &mut full] {
                twin.read_everything();
                if step % 5 == 1 {
                    twin.write(step, &triple);
                }
            }
            bare.assert_told_the_same(&full, &format!("seed {seed}, step {step}"));
        }
        assert_ne!(bare.site.lines("export"), full.site.lines("export"));
        assert!(
            bare.told.iter().filter(|(_, answer)| answer.starts_with("200")).count()
                > bare.told.len() * 3 / 4
        );
        assert_eq!(bare.untried(), [] as [String; 0]);
    }
}
