//! Two clusters that differ only outside a dataset, in the cases that random histories do not reach.

use super::twins::{Twin, even_out_after_purge};

const TURTLE: &str = "text/turtle";

fn twins() -> [Twin; 2] {
    [(); 2].map(|()| Twin::start(""))
}

#[test]
fn a_replacement_gets_the_same_labels_whatever_hidden_graphs_say_of_its_nodes() {
    let [mut bare, mut full] = twins();
    let open = String::from_iter((0..20).map(|it| format!("_:n{it} a :Donor . ")));
    let hidden = String::from_iter((0..20).rev().step_by(2).map(|it| format!("_:n{it} a :Patient . ")));
    for (twin, hidden) in [(&mut bare, ""), (&mut full, &*hidden)] {
        let mixed =
            format!(":secret {{ {hidden} }} <x:open/a> {{ {open} _:s a :Sample }} <x:open/b> {{ _:s :p 1 }}");
        twin.site.ok("ingest --id mixed", &twin.site.file("mixed.trig", &mixed));
        twin.site.ok("run", "");
        if !hidden.is_empty() {
            twin.site.update("--no-wait", "INSERT { GRAPH :secret { ?s a :Seen } } WHERE { ?s a :Donor }");
        }
        let release = twin.site.file("release.ttl", &("[] a :Donor . ".repeat(12) + "[] a :Sample ."));
        twin.site.ok("ingest --id release --replace --force --graph x:open/a", &release);
        twin.site.ok("run", "");
        let changes = twin.fetch("GET /versions/latest/changes", "", "");
        let added = Vec::from_iter(changes.lines().filter(|row| row.starts_with('A')));
        assert!(added.len() == 13, "{changes}");
        twin.read_everything();
    }
    bare.assert_told_the_same(&full, "after the replacement");
}

#[test]
fn a_refusal_does_not_tell_whether_a_blocked_person_was_ever_here() {
    let [mut bare, mut full] = twins();
    full.site.update("", "INSERT DATA { GRAPH :secret { :ada a :Patient } }");
    bare.site.ok("run", "");
    let erase = "erase --yes --no-purge --block <x:ada>";
    full.site.ok(erase, "");
    assert!(bare.site.fails(erase, "").contains("blocked all the same"));
    for twin in [&mut bare, &mut full] {
        let refusal = twin.fetch("PUT /batches/guess?graph=x:open/a", TURTLE, "<x:ada> a <x:Donor> .");
        assert!(refusal.contains("is blocked") && !refusal.contains("erased"), "{refusal}");
        assert!(
            twin.site.log(0).lines().any(|it| it.contains("sent a blocked term") && it.contains("reader"))
        );
    }
    bare.assert_told_the_same(&full, "after the erasure");
}

#[test]
fn no_hidden_deletion_costs_a_follower_its_way_across_a_purge() {
    let many =
        String::from_iter((0..25_000).map(|it| format!("<x:a-rather-long-hidden-name-{it}> a :Case . ")));
    let [mut bare, mut full] = twins();
    for step in 0..2 {
        full.site
            .ok(&format!("ingest --id many-{step} --graph x:secret"), &full.site.file("many.ttl", &many));
        let delete = |options| full.site.update(options, "DELETE WHERE { ?s a :Case }");
        if step == 0 {
            delete("--id deletion");
            (0..2).for_each(|_| _ = bare.site.update("", "INSERT DATA {}"));
        }
        for twin in [&bare, &full] {
            twin.site.update("", &format!("INSERT DATA {{ GRAPH <x:open/a> {{ :published :p {step} }} }}"));
        }
        _ = if step == 0 { full.site.ok("withdraw deletion", "") } else { delete("--no-wait") };
        for twin in [&mut bare, &mut full] {
            let found = twin.latest();
            twin.site.update(
                "--no-wait",
                &format!("INSERT DATA {{ GRAPH <x:open/a> {{ :waiting :p :o{step} }} }}"),
            );
            twin.site.ok("admin purge", "");
            let changes = twin.site.ok(&format!("diff --dataset open --since {found}"), "");
            assert_eq!(changes, format!("A <x:waiting> <x:p> <x:o{step}> .\n"));
        }
        even_out_after_purge([&bare, &full]);
    }
}

#[test]
fn a_writer_learns_nothing_of_a_graph_that_it_may_only_write() {
    let [mut bare, mut full] = twins();
    let hidden =
        "DELETE DATA { GRAPH :secret { :mine :p :o } } ; INSERT DATA { GRAPH :secret { :ada :p :o } }";
    for (twin, hidden) in [(&mut bare, "INSERT DATA {}"), (&mut full, hidden)] {
        let token = twin.site.ok("token --role write --name lab --dataset open --graphs x:secret", "");
        twin.token = format!("Bearer {}", token.trim());
        let guess = "D <x:ada> <x:p> <x:o> .\nA <x:mine> <x:p> <x:o> .";
        twin.fetch("PUT /batches/guess?graph=x:secret", "application/rdf-patch", guess);
        twin.site.update("", hidden);
        twin.fetch("GET /batches/guess/undone-by", "", "");
        twin.fetch("PUT /batches/guess?graph=x:secret&in-force=true", "application/rdf-patch", guess);
        twin.site.ok("admin purge", "");
        for target in ["", "/guess/undone-by", "/guess/content"] {
            twin.fetch(&format!("GET /batches{target}"), "", "");
        }
        twin.fetch("PUT /batches/empty?graph=x:secret&replace=true", TURTLE, "");
        twin.site.ok("admin block <x:ada>", "");
        twin.fetch("DELETE /batches/empty", "", "");
    }
    bare.assert_told_the_same(&full, "at the end");
}

#[test]
fn the_numbers_of_runs_count_no_hidden_work() {
    let [mut bare, mut full] = twins();
    full.site.ok("dataset create closed --graphs x:secret", "");
    _ = [&bare, &full].map(|twin| twin.site.ok("run", ""));
    full.site.update("--draft plans", "INSERT DATA { GRAPH :secret { :ada a :Patient } }");
    for twin in [&mut bare, &mut full] {
        twin.fetch("PUT /batches/mine?graph=x:open/a", TURTLE, "<x:s> <x:p> 1 .");
        assert_eq!(twin.fetch("POST /runs", "", ""), r#"{"run":2}"#);
        assert!(twin.fetch("GET /runs/2?wait_ms=60000", "", "").contains("published"));
        (0..9).for_each(|run| _ = twin.fetch(&format!("GET /runs/{run}"), "", ""));
    }
    bare.assert_told_the_same(&full, "at the end");
}

#[test]
fn a_sender_that_may_not_read_its_graph_is_not_told_of_purged_corrections() {
    let answers = ["hiv", "flu"].map(|deleted| {
        let mut twin = Twin::start("");
        let token = twin.site.ok("token --role write --name lab --dataset open --graphs x:secret", "");
        twin.token = format!("Bearer {}", token.trim());
        let send = |twin: &mut Twin, day: &str| {
            let rows = format!("<x:ada> <x:has> <x:hiv> . <x:lab> <x:day> <x:{day}> .");
            twin.fetch(&format!("PUT /batches/{day}?graph=x:secret&replace=true"), TURTLE, &rows)
        };
        send(&mut twin, "monday");
        twin.site.update("", &format!("DELETE DATA {{ GRAPH :secret {{ :ada :has :{deleted} }} }}"));
        twin.site.ok("admin purge", "");
        send(&mut twin, "tuesday")
    });
    assert!(
        answers.iter().all(|it| it.contains(r#""triples":2"#) && !it.contains("corrections")),
        "{answers:?}"
    );
}
