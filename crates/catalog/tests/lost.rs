//! What a restore makes of the batches of a lost history, beside those that the cluster has saved since.

use tessera_api::{BatchKind, Purged, Source};
use tessera_catalog::Command::{Create, Recovered};
use tessera_catalog::{
    Batch, Catalog, Command, DraftCommand, Event, FileCommand, History, Holder, InputCommand, JobId, NodeId,
    Outcome, Profile, Purpose, Refusal, Rules, RulesId, RunCommand, SettingCommand, Version,
};
use tessera_rules::RuleFile;

/// The kind of each batch is in its id, and each `release` and `other` replaces one graph. One that ends in `!` has been purged, and `-` is missing.
fn batches(ids: &str) -> Vec<(String, Batch)> {
    let batch = |(sequence, word): (u64, &str)| {
        let (kind, graph) = match word {
            "-" => return None,
            _ if word.starts_with("release") => (BatchKind::Replace, Some("x:g".to_owned())),
            _ if word.starts_with("other") => (BatchKind::Replace, Some("x:h".to_owned())),
            _ if word.starts_with("patch") => (BatchKind::Patch, None),
            _ => (BatchKind::Add, None),
        };
        let purged =
            word.ends_with('!').then_some(Purged { triples_sent: 1, triples_left: 0, version: Some(1) });
        let source = Source { kind, graph, ..Source::default() };
        Some((
            word.trim_end_matches('!').to_owned(),
            Batch { sequence, source, version: 1, purged, ..Batch::default() },
        ))
    };
    (1..).zip(ids.split(' ')).filter_map(batch).collect()
}

fn restore(backup: &str, last_seen: u64, accept_loss: bool) -> Command {
    let rules = RulesId::of(&Rules::default());
    let versions = [0, 1].map(|version| Version { version, rules, ..Version::default() }).into();
    let history = History {
        rule_sets: vec![Rules::default()],
        versions,
        batches: batches(backup),
        ..History::default()
    };
    InputCommand::Restore {
        backup: backup.into(),
        last_seen,
        history: history.into(),
        parts: None,
        part: None,
        accept_loss,
        keep_lost: false,
        changes: Vec::new(),
        rules: None,
        at_ms: 0,
    }
    .into()
}

fn created() -> Catalog {
    let node = Profile {
        address: "node".into(),
        machine: "machine".into(),
        zone: String::new(),
        workers: 1,
        disk: 0,
        room_bytes: None,
        incarnation: 0,
    };
    let mut catalog = Catalog::default();
    catalog.apply(&Create { nodes: vec![node], rules: Rules::default() }).unwrap();
    catalog
}

fn supply(catalog: &mut Catalog) {
    for batch in Vec::from_iter(catalog.inputs.restore().iter().flat_map(|it| it.awaited.keys().cloned())) {
        let open =
            FileCommand::Open { owner: Holder { node: NodeId(0), incarnation: 0 }, purpose: Purpose::Write }
                .into();
        let Ok(Outcome::Job(job)) = catalog.apply(&open) else { panic!("no job") };
        catalog.apply(&InputCommand::SaveBatch { job, batch, upload: Box::default() }.into()).unwrap();
    }
}

/// A cluster with `ours` in version 1, which has been told of another version 2.
fn alarmed(ours: &str) -> Catalog {
    let mut catalog = created();
    catalog.apply(&restore(ours, 1, false)).unwrap();
    supply(&mut catalog);
    let events = vec![Event::of_version(&Version { version: 2, ..Version::default() })];
    catalog.apply(&InputCommand::ReportLost { address: "node".into(), events, at_ms: 0 }.into()).unwrap();
    catalog
}

fn live(catalog: &Catalog) -> String {
    let word =
        |id: &String| format!("{id}{}", if catalog.inputs.batches()[id].purged.is_some() { "!" } else { "" });
    Vec::from_iter(catalog.in_sequence(catalog.live_batches()).iter().map(word)).join(" ")
}

#[test]
fn lost_batches_go_back_to_the_fork_and_a_purge_is_taken_whole_or_not_at_all() {
    // (the cluster, the backup, whether that needs --accept-data-loss, the outcome)
    let cases = [
        ("release-1 release-3", "release-1 release-2", false, "release-1 release-2 release-3"),
        ("release-1 release-3", "release-1! release-2!", false, "release-1! release-2! release-3"),
        ("a b patch-c", "a d", false, "a d b patch-c"),
        ("a b", "a c", false, "a b c"),
        ("a b c", "- - patch-d", false, "a b patch-d c"),
        ("a b c", "a c patch-d", false, "a b c patch-d"),
        ("a! patch-b! c", "a patch-d", true, "a! patch-b! c"),
        ("a! patch-b! c", "a d", true, "a! patch-b! c"),
        ("a! patch-b! c", "a! patch-b! d", false, "a! patch-b! c d"),
        ("a! b! c", "a patch-d", false, "a! patch-d b! c"),
        // A batch that adds may have quads of any graph.
        ("a! release-1!", "a b", true, "a! release-1!"),
        ("a! release-1!", "a other-2", false, "a! other-2 release-1!"),
        // After `b` it would clear what that has added.
        ("a! b! release-1!", "a other-2", false, "a! other-2 b! release-1!"),
        ("release-1! release-3!", "release-1 release-2 a", true, "release-1! release-3!"),
        ("a patch-b", "a! patch-b!", false, "a! patch-b!"),
        ("a patch-b", "- patch-b! c!", true, "a patch-b c!"),
        ("release-1", "- release-2!", true, "release-1"),
        ("a b patch-c", "a! patch-c!", false, "a! b patch-c"),
    ];
    let outcomes = cases.map(|(ours, theirs, ..)| {
        let mut catalog = alarmed(ours);
        let is_loss = catalog.apply(&restore(theirs, 5, false)).is_err();
        catalog.apply(&restore(theirs, 5, true)).unwrap();
        supply(&mut catalog);
        (is_loss, live(&catalog))
    });
    assert_eq!(outcomes, cases.map(|(_, _, is_loss, outcome)| (is_loss, outcome.to_owned())));
}

#[test]
fn lost_batches_are_kept_despite_a_purge_on_request_unless_their_graph_was_replaced() {
    let mut command = restore("a b release-2", 5, true);
    let Command::Inputs(InputCommand::Restore { keep_lost, .. }) = &mut command else { unreachable!() };
    *keep_lost = true;
    let mut catalog = alarmed("a! patch-c! release-3!");
    catalog.apply(&command).unwrap();
    supply(&mut catalog);
    assert_eq!(live(&catalog), "a! b patch-c! release-3!");
}

/// The backup has the cluster's patch in the place of the first lost batch, so by its number that could be from before the fork.
#[test]
fn a_purged_patch_that_was_saved_after_a_lost_batch_counts_as_later() {
    let mut catalog = alarmed("a! patch-b!");
    std::sync::Arc::make_mut(&mut catalog.inputs.stage_batches()["patch-b"]).source.saved_ms = 1;
    let refusal = Refusal::RemovedSince { lost: "c".into(), by: "patch-b".into() };
    assert_eq!(catalog.apply(&restore("a! patch-b! c", 5, false)), Err(refusal));
}

#[test]
fn a_restore_closes_the_jobs_of_the_lost_history() {
    let (mut catalog, job) = (alarmed("a"), JobId(100 << 32));
    assert!(catalog.never_opened(job));
    catalog.apply(&restore("a b", 5, false)).unwrap();
    assert!(catalog.is_closed(job) && !catalog.never_opened(job));
    // A node that returns only now, and has no records, may have the last chunks of a batch.
    assert!(catalog.lacks(&Event::Uploaded { job }) && !catalog.lacks(&Event::Uploaded { job: JobId(0) }));
}

#[test]
fn a_restore_goes_on_from_another_backup_that_has_what_it_awaits() {
    let other = || Err(Refusal::OtherRestore { backup: "a! b! c".into(), last_seen: 5 });
    // (the second backup, --accept-data-loss, the outcome)
    for (second, accept_loss, outcome) in [
        ("a! b! c", false, Ok("a! b! c")),
        ("a! b!", false, Err(Refusal::StillLost("batch c".into()))),
        ("a! b!", true, Ok("a! b!")),
        ("a! b c", false, Err(Refusal::StillLost("batch b".into()))),
        ("a b! c", true, other()),
        ("a! b! c d", true, other()),
    ] {
        let (mut catalog, mut command) = (alarmed("a"), restore(second, 5, accept_loss));
        catalog.apply(&restore("a! b! c", 5, false)).unwrap();
        if let Command::Inputs(InputCommand::Restore { backup, .. }) = &mut command {
            *backup = "second".into();
        }
        let applied = catalog.apply(&command);
        supply(&mut catalog);
        assert_eq!(applied.map(|_| live(&catalog)), outcome.map(str::to_owned), "{second}");
    }
}

#[test]
fn a_backup_keeps_the_record_of_a_version_that_lists_batches_again() {
    let mut command = restore("a b c", 5, false);
    let Command::Inputs(InputCommand::Restore { history, .. }) = &mut command else { unreachable!() };
    history.versions.push(Version { version: 4, ..history.versions[0].clone() });
    history.batches[1].1.version = 4;
    let mut catalog = created();
    catalog.apply(&command).unwrap();
    assert_eq!(
        [1, 4].map(|version| catalog.runs.main().versions[&version].batches.join(" ")),
        ["a c", "b c"]
    );
}

fn rules(name: &str) -> Rules {
    Rules::from(vec![RuleFile { name: name.into(), text: String::new() }])
}

/// Plays a story, and returns the name of the cluster's rules at its end.
///
/// `a` sets those rules. `(` begins a history that is lost at `)`, and `*` is a disk that knows it so far. `1` restores
/// what the first such disk knows, `1?` accepts the loss of that, and `1=a` restores it with `--rules a`.
/// `1!` is refused at first, and then takes the backup's rules. `1.` then keeps the cluster's.
fn rules_after(story: &str, clock: fn(u64) -> u64) -> String {
    let (mut catalog, mut old, mut disks) = (created(), Vec::new(), Vec::<Catalog>::new());
    for (step, word) in (1..).zip(story.split(' ')) {
        let at_ms = clock(step);
        match (word, word[..1].parse::<usize>()) {
            ("(", _) => old.push(catalog.clone()),
            ("*", _) => disks.push(catalog.clone()),
            (")", _) => {
                catalog = old.pop().unwrap();
                catalog.apply(&Recovered { jobs_skipped: step << 32 }).unwrap();
            }
            (_, Err(_)) => {
                _ = catalog.apply(&RunCommand::SetRules { rules: rules(word), at_ms }.into()).unwrap()
            }
            (_, Ok(disk)) => {
                let (disk, is_given_up) = (&disks[disk - 1], word.ends_with('?'));
                let events = Vec::from_iter(disk.changes().cloned());
                catalog
                    .apply(
                        &InputCommand::ReportLost { address: "node".into(), events: events.clone(), at_ms }
                            .into(),
                    )
                    .unwrap();
                assert!(catalog.check_serving().is_err(), "no alarm at {word} in {story}");
                let mut command = restore("-", 5 + step, is_given_up);
                let Command::Inputs(InputCommand::Restore { history, changes, rules: given, .. }) =
                    &mut command
                else {
                    unreachable!()
                };
                if !is_given_up {
                    (history.rules, *changes) = (disk.runs.main().rules.clone(), events);
                }
                *given = word.split_once('=').map(|(_, name)| rules(name));
                if word.ends_with(['!', '.']) {
                    assert_eq!(catalog.apply(&command), Err(Refusal::ChangedOnBothSides("the rules".into())));
                    let Command::Inputs(InputCommand::Restore { keep_lost, accept_loss, .. }) = &mut command
                    else {
                        unreachable!()
                    };
                    (*keep_lost, *accept_loss) = (word.ends_with('!'), word.ends_with('.'));
                }
                catalog.apply(&command).unwrap();
            }
        }
        // A salvage goes by this.
        let last = catalog.changes().filter_map(Event::change_of_rules).max();
        assert!(last.is_none_or(|last| last.rules == RulesId::of(&catalog.runs.main().rules)), "{story}");
    }
    catalog.runs.main().rules[0].name.clone()
}

#[test]
fn after_restores_the_rules_are_those_that_were_set_last() {
    let stories = [
        ("( a * ) 1", "a"),
        ("( a * last * ) b 1 2", "b"),
        ("( b * last * ) a 1 2", "a"),
        ("( a * b * ) 1 2", "b"),
        // The same rules on both sides, or those that the cluster has already.
        ("( a b * ) a 1", "a"),
        ("a ( b * ) a 1", "a"),
        ("a ( b * c * ) 1=a 2", "a"),
        // One change is given up, and the next is not.
        ("a ( b * c * ) 1? 2", "c"),
        ("a ( b * c * ) 1? d 2", "d"),
        // Two forks.
        ("( a b * ) c ( d * ) 1 2", "d"),
        ("( a b * ) c ( d * ) 2 1", "d"),
        ("( a * ) b 1 ( c * ) 2", "c"),
        ("( a * ) 1 ( b * ) c 2", "c"),
    ];
    let clocks: [fn(u64) -> u64; 3] = [|step| step * 1000, |_| 0, |step| (100 - step) * 1000];
    for clock in clocks {
        assert_eq!(
            stories.map(|(story, _)| (story, rules_after(story, clock))),
            stories.map(|(story, last)| (story, last.to_owned()))
        );
    }
    // Only the clocks can tell which of these two was the later, and they alone replace nothing.
    for (restores, last) in [("1 2!", "c"), ("1 2.", "b"), ("2 1", "c")] {
        assert_eq!(rules_after(&format!("( a b * ) ( c * ) {restores}"), clocks[0]), last, "{restores}");
    }
}

/// A salvage goes by that change.
#[test]
fn the_last_change_is_to_the_rules_that_a_backup_without_changes_has_restored() {
    let mut catalog = created();
    catalog.apply(&RunCommand::SetRules { rules: rules("a"), at_ms: 0 }.into()).unwrap();
    catalog.apply(&restore("-", 5, false)).unwrap();
    let last = catalog.changes().filter_map(Event::change_of_rules).max().unwrap();
    assert_eq!(last.rules, RulesId::of(&Rules::default()));
}

#[test]
fn the_ids_that_follow_those_of_lost_chunks_are_not_used_either() {
    let open = |catalog: &mut Catalog| {
        let owner = Holder { node: NodeId(0), incarnation: 0 };
        let Ok(Outcome::Job(job)) =
            catalog.apply(&FileCommand::Open { owner, purpose: Purpose::Write }.into())
        else {
            panic!()
        };
        job
    };
    // A node whose copy of the catalog is behind takes this job for a lost one.
    let mut catalog = created();
    let job = open(&mut catalog);
    catalog.apply(&InputCommand::PassOver { jobs: vec![job], known: Vec::new() }.into()).unwrap();
    catalog
        .apply(
            &InputCommand::ReportLost {
                address: "node".into(),
                events: vec![Event::Claimed { job }],
                at_ms: 0,
            }
            .into(),
        )
        .unwrap();
    assert!(!catalog.is_claimed(job) && catalog.check_serving().is_ok());
    assert_eq!(open(&mut catalog), JobId(job.0 + 1));

    catalog.apply(&InputCommand::PassOver { jobs: vec![JobId(1 << 40)], known: Vec::new() }.into()).unwrap();
    assert!(open(&mut catalog) > JobId((1 << 40) + 1_000_000));
}

#[test]
fn a_batch_of_release_0_4_is_missed_although_its_draft_has_ended() {
    use tessera_catalog::{DraftChange, DraftRecord, FileId, Label, ToDraft};
    let (mut catalog, draft) = (created(), ToDraft { name: "night".into(), ..ToDraft::default() });
    catalog.apply(&DraftCommand::SetRulesInDraft { draft: draft.clone(), rules: rules("a") }.into()).unwrap();
    let id = catalog.drafts.open()["night"].id;
    catalog.apply(&Recovered { jobs_skipped: 1000 }).unwrap();
    catalog.drafts.stage_open().clear();
    let is_missed = [id, 500].map(|job| {
        let labels = vec![Label {
            id: FileId { job: JobId(job), number: 0 },
            bytes: 1,
            checksums: Default::default(),
        }];
        let change = DraftChange::Batch { id: "b".into(), record: Default::default(), update: None }.into();
        let mut record = DraftRecord {
            draft: draft.clone(),
            id,
            position: 1,
            link: None,
            replaced_rules: None,
            change,
            labels,
        };
        catalog.link_older(&mut record);
        catalog.lacks(&record.event())
    });
    assert_eq!(is_missed, [false, true]);
}

#[test]
fn a_lost_batch_in_a_draft_of_release_0_4_is_held_only_against_patches_since_the_fork() {
    use tessera_catalog::{BackedUpChange, DraftChange, DraftIds, DraftRecord, ToDraft};
    let is_taken = ["a patch!", "a"].map(|backup| {
        let (mut catalog, mut command) = (alarmed("a patch!"), restore(backup, 2, false));
        let Command::Inputs(InputCommand::Restore { history, .. }) = &mut command else { unreachable!() };
        let record = DraftRecord {
            draft: ToDraft { name: "night".into(), ..ToDraft::default() },
            id: 500,
            position: 0,
            link: None,
            replaced_rules: None,
            change: DraftChange::Batch { id: "b".into(), record: Default::default(), update: None }.into(),
            labels: Vec::new(),
        };
        history.drafts = vec![BackedUpChange { record, key: "key".into(), chunks: 0 }];
        history.draft_ids =
            vec![DraftIds { cluster: Some(catalog.cluster), open: [500].into(), unknown: Vec::new() }];
        catalog.apply(&command).is_ok()
    });
    assert_eq!(is_taken, [true, false]);
}

#[test]
fn a_recovery_notes_from_where_an_archive_of_release_0_4_was_written() {
    let mut catalog = created();
    catalog
        .apply(&SettingCommand::SetArchive { place: Some("/archive".into()), mark: None, at_ms: 0 }.into())
        .unwrap();
    catalog.apply(&Recovered { jobs_skipped: 1000 }).unwrap();
    assert_eq!(catalog.settings.archive().as_ref().unwrap().first_addresses, ["node".to_owned()].into());
}

/// Up to two changes on each side of a fork, under clocks that are right, stand still or run backwards.
#[test]
fn a_setting_is_the_clusters_if_it_has_changed_that_since_the_fork_whatever_the_clocks_say() {
    use tessera_api::SettingKind::Grant;
    let values = ["", "a", "b", "-", "ab", "a-", "ba"];
    let clocks: [fn(u64) -> u64; 3] = [|step| step * 1000, |_| 0, |step| (100 - step) * 1000];
    let forks = values.iter().flat_map(|lost| values.map(|since| (*lost, since)));
    for ((lost, since), (kind, clock)) in forks.flat_map(|fork| (0..).zip(clocks).map(move |it| (fork, it))) {
        let mut step = 0;
        let mut change = |catalog: &mut Catalog, values: &str| {
            for value in values.chars() {
                step += 1;
                let (value, at_ms) = ((value != '-').then(|| value.to_string()), clock(step));
                let packed = value.clone().unwrap_or_default().into_bytes().into();
                let shapes = tessera_catalog::StandingShapes { number: at_ms, packed, ..Default::default() };
                catalog
                    .apply(
                        &SettingCommand::Set { kind: Grant, changes: vec![("group".into(), value)], at_ms }
                            .into(),
                    )
                    .unwrap();
                catalog.apply(&SettingCommand::SetShapes { shapes }.into()).unwrap();
            }
        };
        let mut catalog = created();
        change(&mut catalog, "a");
        let mut disk = catalog.clone();
        change(&mut disk, lost);
        catalog.apply(&Recovered { jobs_skipped: 1 << 32 }).unwrap();
        change(&mut catalog, since);
        let events = vec![Event::of_version(&Version { version: 2, ..Version::default() })];
        catalog.apply(&InputCommand::ReportLost { address: "node".into(), events, at_ms: 0 }.into()).unwrap();

        let [plain, decided] = [false, true].map(|accept_loss| {
            let mut command = restore("-", 5, accept_loss);
            let Command::Inputs(InputCommand::Restore { history, changes, .. }) = &mut command else {
                unreachable!()
            };
            (history.shapes, *changes) = (
                disk.settings.shapes().clone(),
                disk.settings.standing().values().cloned().map(Event::Set).collect(),
            );
            command
        });
        let case = format!("{lost:?} is lost, then {since:?}, clock {kind}");
        if let Err(refusal) = catalog.apply(&plain) {
            let may_ask = kind > 0 && !lost.is_empty() && !since.is_empty();
            let is_of_both = |question: &str| question.starts_with("both sides of the fork have changed");
            assert!(may_ask && refusal.to_string().split(". Also, ").all(is_of_both), "{case}: {refusal}");
            catalog.apply(&decided).unwrap();
        }
        let last = format!("a{lost}{since}").pop().filter(|it| *it != '-').map(String::from);
        assert_eq!(catalog.setting(Grant, "group"), last.as_deref(), "{case}");
        assert_eq!(*catalog.settings.shapes().packed, *last.unwrap_or_default().as_bytes(), "{case}");
        assert!(
            disk.settings.standing().values().all(|it| !catalog.lacks(&Event::Set(it.clone()))),
            "{case}"
        );
    }
}

#[test]
fn a_batch_that_was_sent_again_keeps_its_first_place_after_batches_without_links() {
    use tessera_api::Link;
    for has_links in [true, false] {
        let (mut catalog, mut command) = (alarmed("a release"), restore("a release patch", 5, false));
        let link = |id, after| has_links.then_some(Link { id, after });
        let again = std::sync::Arc::make_mut(&mut catalog.inputs.stage_batches()["release"]);
        (again.source.saved_ms, again.link) = (1, link(7, 0));
        let Command::Inputs(InputCommand::Restore { history, .. }) = &mut command else { unreachable!() };
        (history.batches[1].1.link, history.batches[2].1.link) = (link(8, 0), link(9, 8));
        catalog.apply(&command).unwrap();
        supply(&mut catalog);
        assert_eq!(live(&catalog), "a release patch");
    }
}

#[test]
fn a_restart_does_not_advise_giving_up_the_archive_for_trouble_from_before() {
    let (mut catalog, place) = (created(), "/archive".to_owned());
    catalog
        .apply(&SettingCommand::SetArchive { place: Some(place.clone()), mark: None, at_ms: 0 }.into())
        .unwrap();
    let note = tessera_catalog::ArchiveNote::Behind { since_ms: 0, error: Some("it is full".into()) };
    catalog.apply(&SettingCommand::NoteArchive { place: place.clone(), term: 0, note }.into()).unwrap();
    catalog.apply(&Recovered { jobs_skipped: 1000 }).unwrap();
    assert_eq!(catalog.check_serving(), Err(Refusal::ComparingArchive(place)));
}

/// A backup of that release has no ids of drafts, and its blocks have no links.
#[test]
fn a_block_is_held_against_a_lost_batch_across_the_upgrade_from_0_4() {
    use tessera_api::{Setting, SettingKind::Blocked};
    // (whether 0.4 has made the block, when, whether the restore asks)
    for (is_older, at_ms, asks) in [(true, 20, true), (true, 5, false), (false, 20, true)] {
        let mut catalog = created();
        catalog.apply(&restore("a", 1, false)).unwrap();
        supply(&mut catalog);
        std::sync::Arc::make_mut(&mut catalog.inputs.stage_batches()["a"]).source.saved_ms = 10;
        let (name, value) = ("term".to_owned(), Some(String::new()));
        if is_older {
            let block = Setting { kind: Blocked, name, number: at_ms, value, seen: Default::default() };
            *catalog.settings.stage_standing() = tessera_catalog::last_settings([&block]);
        } else {
            catalog
                .apply(&SettingCommand::Set { kind: Blocked, changes: vec![(name, value)], at_ms }.into())
                .unwrap();
        }
        let events = vec![Event::of_version(&Version { version: 2, ..Version::default() })];
        catalog.apply(&InputCommand::ReportLost { address: "node".into(), events, at_ms: 0 }.into()).unwrap();
        let mut command = restore("a lost", 5, false);
        let Command::Inputs(InputCommand::Restore { history, .. }) = &mut command else { unreachable!() };
        history.batches[0].1.source.saved_ms = 10;
        let question = asks.then(|| Refusal::ErasedSince("lost".into()));
        assert_eq!(catalog.apply(&command).err(), question, "{is_older}, {at_ms}");
    }
}
