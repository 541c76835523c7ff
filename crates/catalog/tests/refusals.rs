//! What the catalog refuses. The simulation shows that these refusals suffice; this names each of them.

use std::sync::Arc;
use std::time::{Duration, Instant};
use tessera_catalog::FileCommand;
use tessera_catalog::MemberCommand;
use tessera_catalog::SettingCommand;

use tessera_catalog::Command::{self, Create, Recovered};
use tessera_catalog::coordinator::{Coordinator, DiskUse, Observation, Saved, Step, WaitForHolders};
use tessera_catalog::{
    Batch, Catalog, Change, Changeset, Event, FileId, Guard, Health, History, Holder, JobId, Label, NewChunk,
    NewFile, NodeId, Outcome, Placement, Profile, Purpose, Refusal, Round, Rules, RulesId, Slot, Upload,
    Version,
};
use tessera_catalog::{InputCommand, RunCommand};
use tessera_rules::RuleFile;

const ATTEMPT: JobId = JobId(3);

/// Nodes 2 and 3 share a machine.
fn profile(node: u32, incarnation: u64) -> Profile {
    let (address, machine) = (format!("node-{node}"), format!("machine-{}", node.min(2)));
    Profile {
        address,
        machine,
        room_bytes: None,
        zone: String::new(),
        workers: 1,
        disk: node.into(),
        incarnation,
    }
}

fn holder(node: u32) -> Holder {
    Holder { node: NodeId(node), incarnation: 0 }
}

fn file(job: u64) -> FileId {
    FileId { job: JobId(job), number: 0 }
}

fn label(job: u64) -> Label {
    Label { id: file(job), bytes: 1, checksums: Default::default() }
}

fn save(job: u64, batch: &str, holders: &[u32]) -> Command {
    let file = NewFile { label: label(job), holders: holders.iter().copied().map(holder).collect() };
    let chunks = vec![NewChunk { file, triples: 7 }];
    InputCommand::SaveBatch {
        job: JobId(job),
        batch: batch.into(),
        upload: Upload { content_hash: [job as u8; 32], chunks, ..Upload::default() }.into(),
    }
    .into()
}

fn start_attempt(term: u64) -> Command {
    let placement = Placement { homes: vec![vec![NodeId(0), NodeId(1)]] };
    RunCommand::StartAttempt { term, run: 1, placement, keepers: None, afresh: false, at_ms: 0 }.into()
}

fn checkpoint(fixpoint: bool, holders: &[u32]) -> Command {
    checkpoint_of(ATTEMPT, fixpoint, holders)
}

fn checkpoint_of(attempt: JobId, fixpoint: bool, holders: &[u32]) -> Command {
    let holders = holders.iter().copied().map(NodeId).collect();
    let changes = vec![Change { partition: 0, keep: 0, segments: vec![label(attempt.0)], holders }];
    let checkpoint =
        tessera_catalog::Checkpoint { changesets_taken: 1, fixpoint, changes, ..Default::default() };
    RunCommand::Checkpoint { term: 0, attempt, checkpoint }.into()
}

/// Batch `a` is saved, jobs 1 and 2 are open, and an attempt has just started.
fn running() -> Catalog {
    let mut catalog = Catalog::default();
    let open = Command::from(FileCommand::Open { owner: holder(2), purpose: Purpose::Write });
    let create = Create { nodes: (0..4).map(|node| profile(node, 0)).collect(), rules: Rules::default() };
    let run = RunCommand::StartRun { rebuild: false, at_ms: 0 }.into();
    for command in [create, open.clone(), open.clone(), open, save(0, "a", &[0, 1, 2]), run, start_attempt(0)]
    {
        catalog.apply(&command).unwrap();
    }
    catalog
}

fn end_attempt() -> Command {
    RunCommand::EndAttempt { term: 0, attempt: ATTEMPT, reason: "a node was slow".into() }.into()
}

fn publish() -> Command {
    RunCommand::Publish { term: 0, attempt: ATTEMPT, triples: 9, details: String::new(), at_ms: 0 }.into()
}

#[allow(clippy::too_many_lines, reason = "it is one table of cases")]
#[test]
fn what_would_break_a_promise_is_refused_and_changes_nothing() {
    use Refusal::*;
    let done = || checkpoint(true, &[0, 1]);
    let save_b = || save(1, "b", &[0, 1, 2]);
    let seal = || RunCommand::NextChangeset { term: 0, attempt: ATTEMPT, changeset: 1 }.into();
    let fail = || RunCommand::FailRun { term: 0, run: 1, reason: String::new(), at_ms: 0 }.into();
    let stop =
        || RunCommand::StopRunaway { term: 0, attempt: ATTEMPT, reason: String::new(), at_ms: 0 }.into();
    let withdraw = || {
        InputCommand::Withdraw { batch: "a".into(), along: Vec::new(), if_match: None, if_after: None }.into()
    };
    let set_rules = || {
        RunCommand::SetRules {
            rules: Arc::new(vec![RuleFile { name: "new".into(), text: String::new() }]),
            at_ms: 0,
        }
        .into()
    };
    let restart = |node| MemberCommand::Join { profile: profile(node, 1) }.into();
    let silence = |node| MemberCommand::Silent { holder: holder(node), health: Health::Down }.into();
    let moved = || Profile { disk: 0, ..profile(4, 0) };
    let lose = FileCommand::Lost { holder: holder(1), files: vec![file(ATTEMPT.0)] }.into();
    // (case, commands of which only the last is refused, why)
    let cases = [
        ("a second creation", vec![Create { nodes: vec![], rules: Rules::default() }], AlreadyCreated),
        ("two copies on one machine", vec![save(1, "b", &[0, 2, 3])], ShortOfCopies(file(1))),
        ("a copy from before a restart", vec![restart(1), save_b()], ShortOfCopies(file(1))),
        ("a copy on a silent node", vec![silence(1), save_b()], ShortOfCopies(file(1))),
        ("an upload from before a restart", vec![restart(2), save_b()], Closed(JobId(1))),
        ("other content", vec![save(1, "a", &[0, 1, 2])], Conflict("a".into())),
        ("a batch under the seal", vec![seal(), save_b()], Sealed),
        ("a withdrawal under the seal", vec![seal(), withdraw()], Sealed),
        ("new rules under the seal", vec![seal(), set_rules()], Sealed),
        ("an old coordinator", vec![RunCommand::Elected { term: 1 }.into(), start_attempt(0)], Superseded),
        ("a checkpoint with one copy", vec![checkpoint(true, &[0])], ShortOfCopies(file(3))),
        ("a checkpoint after a restart", vec![restart(1), done()], Superseded),
        (
            "publishing after an election",
            vec![done(), RunCommand::Elected { term: 1 }.into(), publish()],
            Superseded,
        ),
        ("a checkpoint after an election", vec![RunCommand::Elected { term: 1 }.into(), done()], Superseded),
        ("sealing after an election", vec![RunCommand::Elected { term: 1 }.into(), seal()], Superseded),
        (
            "ending an attempt after an election",
            vec![RunCommand::Elected { term: 1 }.into(), end_attempt()],
            Superseded,
        ),
        (
            "a rebuild after an election",
            vec![
                RunCommand::Elected { term: 1 }.into(),
                RunCommand::TurnToRebuild { term: 0, attempt: ATTEMPT }.into(),
            ],
            Superseded,
        ),
        ("failing after an election", vec![RunCommand::Elected { term: 1 }.into(), fail()], Superseded),
        ("stopping after an election", vec![RunCommand::Elected { term: 1 }.into(), stop()], Superseded),
        ("publishing after a recovery", vec![done(), Recovered { jobs_skipped: 1 }, publish()], Superseded),
        ("publishing after a successor", vec![done(), start_attempt(0), publish()], Superseded),
        ("publishing after a withdrawal", vec![done(), withdraw(), publish()], Superseded),
        ("publishing after new rules", vec![done(), set_rules(), publish()], Superseded),
        ("publishing without a batch", vec![done(), save_b(), publish()], OmitsBatch("b".into())),
        ("publishing half way", vec![checkpoint(false, &[0, 1]), publish()], Unfinished),
        ("publishing one copy", vec![done(), lose, publish()], PartitionShortOfCopies(0)),
        (
            "removing a needed copy",
            vec![MemberCommand::Remove { node: NodeId(2) }.into()],
            NotDrained(NodeId(2)),
        ),
        (
            "a clone that claims to be the original",
            vec![MemberCommand::Reclaim { profile: Profile { disk: 0, ..profile(4, 0) } }.into()],
            DiskInUse(NodeId(0)),
        ),
        (
            "a disk that was left behind in a move",
            vec![
                silence(0),
                MemberCommand::Join { profile: moved() }.into(),
                MemberCommand::Ready { holder: holder(0), missing: Vec::new() }.into(),
                MemberCommand::Reclaim { profile: profile(0, 1) }.into(),
            ],
            DiskInUse(NodeId(0)),
        ),
        (
            "a cloned disk",
            vec![MemberCommand::Join { profile: Profile { disk: 0, ..profile(4, 0) } }.into()],
            DiskInUse(NodeId(0)),
        ),
        ("a removed disk", vec![MemberCommand::Remove { node: NodeId(3) }.into(), restart(3)], Removed),
        (
            "too few machines",
            vec![MemberCommand::Remove { node: NodeId(0) }.into()],
            TooFewMachines { machines: 2, copies: 3 },
        ),
    ];
    for (case, mut commands, refusal) in cases {
        let (mut catalog, last) = (running(), commands.pop().unwrap());
        commands.iter().for_each(|command| assert!(catalog.apply(command).is_ok(), "{case}"));
        let before = catalog.clone();
        assert_eq!(catalog.apply(&last), Err(refusal), "{case}");
        assert_eq!(catalog, before, "{case}");
    }
}

#[test]
fn a_batch_that_waited_for_the_seal_belongs_to_the_version_after() {
    let saved = |created, version| Outcome::Saved { created, triples: 7, version, sequence: version };
    let mut catalog = running();
    for (command, outcome) in [
        (checkpoint(true, &[0, 1]), Outcome::Done),
        (
            RunCommand::NextChangeset { term: 0, attempt: ATTEMPT, changeset: 1 }.into(),
            Outcome::Changeset(false),
        ),
        (save(0, "a", &[]), saved(false, 1)),
        (publish(), Outcome::Version(1)),
        (save(1, "b", &[0, 1, 3]), saved(true, 2)),
    ] {
        assert_eq!(catalog.apply(&command), Ok(outcome), "{command:?}");
    }
    assert_eq!(catalog.latest().batches, ["a"]);
}

#[test]
fn after_one_setback_only_changes_that_undo_no_work_pass_the_guard() {
    let withdraw = |batch: &str| {
        InputCommand::Withdraw { batch: batch.into(), along: Vec::new(), if_match: None, if_after: None }
            .into()
    };
    let rules = Arc::new(vec![RuleFile { name: "new".into(), text: String::new() }]);
    let saved = |sequence| Ok(Outcome::Saved { created: true, triples: 7, version: 1, sequence });
    let mut catalog = running();
    for (command, outcome) in [
        (save(1, "b", &[0, 1, 2]), saved(2)),
        (withdraw("a"), Ok(Outcome::Version(1))),
        (start_attempt(0), Ok(Outcome::Job(JobId(4)))),
        (withdraw("b"), Err(Refusal::Guarded)),
        (RunCommand::SetRules { rules, at_ms: 0 }.into(), Err(Refusal::Guarded)),
        (withdraw("a"), Ok(Outcome::Version(1))),
        (save(2, "c", &[0, 1, 2]), saved(3)),
        (withdraw("c"), Ok(Outcome::Version(1))),
        (RunCommand::LiftGuard { guard: Guard { run: 1, setback: 2 } }.into(), Ok(Outcome::Done)),
        (withdraw("b"), Err(Refusal::Guarded)),
        (RunCommand::LiftGuard { guard: Guard { run: 1, setback: 1 } }.into(), Ok(Outcome::Done)),
        (withdraw("b"), Ok(Outcome::Version(1))),
    ] {
        assert_eq!(catalog.apply(&command), outcome, "{command:?}");
    }
}

#[test]
fn between_attempts_the_guard_holds_if_there_is_a_checkpoint_to_go_on_from() {
    let saved = |commands: &[Command]| [&[checkpoint_of(JobId(4), false, &[0, 1])], commands].concat();
    let silence = |node| MemberCommand::Silent { holder: holder(node), health: Health::Down }.into();
    let end = RunCommand::EndAttempt { term: 0, attempt: JobId(4), reason: String::new() }.into();
    let (held, passed) = (Err(Refusal::Guarded), Ok(Outcome::Version(1)));
    for (case, commands, outcome) in [
        ("the coordinator has ended the attempt", saved(std::slice::from_ref(&end)), &held),
        ("a member is lost", saved(&[silence(1)]), &held),
        ("all holders are lost", saved(&[silence(0), silence(1)]), &passed),
        ("no round was saved", vec![end.clone()], &passed),
    ] {
        let mut catalog = running();
        let set_back = [
            save(1, "b", &[0, 1, 2]),
            InputCommand::Withdraw { batch: "a".into(), along: Vec::new(), if_match: None, if_after: None }
                .into(),
            start_attempt(0),
        ];
        set_back.iter().chain(&commands).for_each(|it| assert!(catalog.apply(it).is_ok(), "{case}"));
        assert_eq!(
            &catalog.apply(
                &InputCommand::Withdraw {
                    batch: "b".into(),
                    along: Vec::new(),
                    if_match: None,
                    if_after: None
                }
                .into()
            ),
            outcome,
            "{case}"
        );
    }
}

#[test]
fn a_restore_takes_only_the_batches_of_its_backup_and_runs_only_with_all() {
    let batch = |job, version| Batch { content_hash: [job; 32], version, ..Batch::default() };
    let rules = RulesId::of(&Rules::default());
    let versions = [0, 1].map(|version| Version { version, rules, ..Version::default() }).into();
    let batches = vec![("a".into(), batch(0, 1)), ("b".into(), batch(1, 2))];
    let history = History {
        rules: Rules::default(),
        rule_sets: vec![Rules::default()],
        versions,
        batches,
        ..History::default()
    };
    let restore = InputCommand::Restore {
        backup: "first".into(),
        last_seen: 5,
        history: history.into(),
        parts: None,
        part: None,
        accept_loss: false,
        keep_lost: false,
        changes: Vec::new(),
        rules: None,
        at_ms: 0,
    }
    .into();
    assert_eq!(running().apply(&restore), Err(Refusal::NotEmpty));

    let (open, run): (Command, Command) = (
        FileCommand::Open { owner: holder(2), purpose: Purpose::Write }.into(),
        RunCommand::StartRun { rebuild: false, at_ms: 0 }.into(),
    );
    let saved = |version, sequence| Ok(Outcome::Saved { created: false, triples: 7, version, sequence });
    let mut catalog = Catalog::default();
    for (command, outcome) in [
        (
            Create { nodes: (0..3).map(|node| profile(node, 0)).collect(), rules: Rules::default() },
            Ok(Outcome::Done),
        ),
        (restore.clone(), Ok(Outcome::Done)),
        (open.clone(), Ok(Outcome::Job(JobId(0)))),
        (open, Ok(Outcome::Job(JobId(1)))),
        (save(0, "b", &[0, 1, 2]), Err(Refusal::Conflict("b".into()))),
        (save(0, "a", &[0, 1, 2]), saved(1, 1)),
        (restore, Ok(Outcome::Done)),
        (run.clone(), Err(Refusal::Restoring)),
        (
            InputCommand::Withdraw { batch: "b".into(), along: Vec::new(), if_match: None, if_after: None }
                .into(),
            Err(Refusal::Restoring),
        ),
        (save(1, "b", &[0, 1, 2]), saved(6, 2)),
        (run, Ok(Outcome::Run(1))),
    ] {
        assert_eq!(catalog.apply(&command), outcome, "{command:?}");
    }
}

#[test]
fn two_holders_do_not_both_give_up_a_copy_on_the_word_of_the_other() {
    let mut catalog = running();
    catalog.apply(&SettingCommand::SetCopies { batch: Some(1), segment: None, at_ms: 0 }.into()).unwrap();
    // Node 2 was down at the time, so nobody has read its copy.
    for (node, read) in [(0, 1), (1, 0)] {
        let files = vec![(file(0), vec![NodeId(read)])];
        catalog.apply(&FileCommand::Release { node: NodeId(node), files }.into()).unwrap();
    }
    assert_eq!(catalog.files.recorded()[&file(0)].holders, [NodeId(1), NodeId(2)]);
}

#[test]
fn an_upload_from_before_a_restore_fills_no_record_that_it_awaits() {
    let batches = vec![("a".into(), Batch { version: 1, ..Batch::default() })];
    let versions = vec![Version { rules: RulesId::of(&Rules::default()), ..Version::default() }];
    let history = History {
        rules: Rules::default(),
        rule_sets: vec![Rules::default()],
        versions,
        batches,
        ..History::default()
    };
    let mut catalog = Catalog::default();
    for command in [
        Create { nodes: (0..3).map(|node| profile(node, 0)).collect(), rules: Rules::default() },
        FileCommand::Open { owner: holder(2), purpose: Purpose::Upload }.into(),
        InputCommand::Restore {
            backup: "first".into(),
            last_seen: 5,
            history: history.into(),
            parts: None,
            part: None,
            accept_loss: false,
            keep_lost: false,
            changes: Vec::new(),
            rules: None,
            at_ms: 0,
        }
        .into(),
    ] {
        catalog.apply(&command).unwrap();
    }
    assert_eq!(catalog.apply(&save(0, "a", &[0, 1, 2])), Err(Refusal::Restoring));
}

#[test]
fn lost_history_stops_publication_and_collection_until_a_restore_has_brought_it_back() {
    let batch = |job| Batch { content_hash: [job; 32], sequence: 1, version: 1, ..Batch::default() };
    let report = |id: &str, job| {
        InputCommand::ReportLost {
            address: "node-1".into(),
            events: Event::of_batch(id, &batch(job)),
            at_ms: 0,
        }
        .into()
    };
    let restore = |ids: &[(&str, u8)], accept_loss| {
        let batches = ids.iter().map(|(id, job)| (id.to_string(), batch(*job))).collect();
        let history = History { batches, ..History::default() };
        InputCommand::Restore {
            backup: "salvaged".into(),
            last_seen: 3,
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
    };
    let mut catalog = running();
    catalog.apply(&FileCommand::Close { job: JobId(2) }.into()).unwrap();
    let collects = |catalog: &Catalog| catalog.is_garbage(file(2), NodeId(1));
    catalog.apply(&report("a", 0)).unwrap();
    assert!(catalog.check_serving().is_ok() && collects(&catalog), "the reporter was only behind");

    // The second is another content under an id that is in use.
    let reports = [report("b", 1), report("a", 9)];
    reports.iter().for_each(|report| _ = catalog.apply(report).unwrap());
    assert!(catalog.runs.main().run.is_none() && !collects(&catalog));
    for command in [
        save(1, "b", &[0, 1, 2]),
        InputCommand::Withdraw { batch: "a".into(), along: Vec::new(), if_match: None, if_after: None }
            .into(),
        RunCommand::StartRun { rebuild: false, at_ms: 0 }.into(),
    ] {
        assert!(matches!(catalog.apply(&command), Err(Refusal::LostHistory { .. })), "{command:?}");
    }
    let both = [("a", 9), ("b", 1)];
    assert_eq!(catalog.apply(&restore(&both, false)), Err(Refusal::StillLost("batch a".into())));
    catalog.apply(&restore(&both, true)).unwrap();
    reports.iter().for_each(|report| _ = catalog.apply(report).unwrap());
    assert!(catalog.check_serving().is_ok() && catalog.awaits("b") && !collects(&catalog));
    catalog.apply(&save(1, "b", &[0, 1, 2])).unwrap();
    assert!(collects(&catalog) && catalog.inputs.batches().values().all(|batch| batch.version == 4));
    assert_eq!(catalog.inputs.batches()["b"].sequence, 2);
}

#[test]
fn the_coordinator_lifts_a_guard_later_after_each_setback() {
    let (mut catalog, now) = (running(), Instant::now());
    let mut coordinator = Coordinator::new(Slot::Live, 0, None, now);
    for (setback, minutes) in [(1, 10), (2, 20), (3, 40)] {
        let rules = vec![RuleFile { name: setback.to_string(), text: String::new() }];
        catalog.apply(&RunCommand::SetRules { rules: Arc::new(rules), at_ms: 0 }.into()).unwrap();
        // Each look is at a new attempt, as in a run that keeps running out of memory.
        let mut step_after = |minutes| {
            catalog.apply(&start_attempt(0)).unwrap();
            let now = now + Duration::from_mins(minutes);
            coordinator.next(&catalog, &Observation { now, at_ms: 0, slow: [].into(), straggler: None })
        };
        assert!(matches!([step_after(0), step_after(minutes - 1)], [Step::Wait(_), Step::Wait(_)]));
        let Step::Propose(lift @ Command::Runs(RunCommand::LiftGuard { .. })) = step_after(minutes) else {
            panic!("the guard stays")
        };
        catalog.apply(&lift).unwrap();
    }
}

#[test]
fn the_holders_of_a_checkpoint_are_awaited_for_about_as_long_as_it_took() {
    // (seconds that its rounds took, how its holders stand, seconds after which it is given up)
    for (took, health, patience) in
        [(1, Health::Down, 30), (1, Health::Gone, 30), (200, Health::Gone, 200), (5000, Health::Down, 600)]
    {
        let (mut catalog, now, mut saved) = (running(), Instant::now(), checkpoint(false, &[0, 1]));
        let Command::Runs(RunCommand::Checkpoint { checkpoint, .. }) = &mut saved else { unreachable!() };
        checkpoint.rounds.push(Round { micros: took * 1_000_000, ..Round::default() });
        let silence = |node| MemberCommand::Silent { holder: holder(node), health }.into();
        let third = Profile { machine: "third".into(), ..profile(4, 0) };
        let ready = MemberCommand::Ready { holder: holder(4), missing: Vec::new() }.into();
        for command in [saved, MemberCommand::Join { profile: third }.into(), ready, silence(0), silence(1)] {
            catalog.apply(&command).unwrap();
        }
        let mut coordinator = Coordinator::new(Slot::Live, 0, None, now);
        let starts_afresh = |seconds: &u64| {
            let now = now + Duration::from_secs(*seconds);
            coordinator.answering([2, 3, 4].map(NodeId).into());
            let step =
                coordinator.next(&catalog, &Observation { now, at_ms: 0, slow: [].into(), straggler: None });
            matches!(step, Step::Propose(Command::Runs(RunCommand::StartAttempt { afresh: true, .. })))
        };
        assert_eq!((0..1000).find(starts_afresh), Some(patience));
    }
}

#[test]
fn a_new_leader_goes_on_with_the_wait_for_the_holders_of_a_checkpoint() {
    // (seconds that each leader lasts, seconds after which the checkpoint is given up)
    for (lasts, expected) in [(1000, 30), (15, 40), (20, 30), (29, 39)] {
        let (mut catalog, start) = (running(), Instant::now());
        let silence = |node| MemberCommand::Silent { holder: holder(node), health: Health::Down }.into();
        let third =
            MemberCommand::Join { profile: Profile { machine: "third".into(), ..profile(4, 0) } }.into();
        let ready = MemberCommand::Ready { holder: holder(4), missing: Vec::new() }.into();
        for command in [checkpoint(false, &[0, 1]), third, ready, silence(0), silence(1)] {
            catalog.apply(&command).unwrap();
        }
        let (mut wait, mut coordinator) = (WaitForHolders::default(), None);
        let starts_afresh = |seconds: &u64| {
            let now = start + Duration::from_secs(*seconds);
            wait.look(&catalog, Slot::Live, now);
            if seconds.is_multiple_of(lasts) {
                catalog.apply(&RunCommand::Elected { term: seconds + 1 }.into()).unwrap();
                coordinator = Some(Coordinator::new(Slot::Live, seconds + 1, None, now).after(wait));
            }
            let coordinator = coordinator.as_mut().unwrap();
            coordinator.answering([2, 3, 4].map(NodeId).into());
            let step =
                coordinator.next(&catalog, &Observation { now, at_ms: 0, slow: [].into(), straggler: None });
            matches!(step, Step::Propose(Command::Runs(RunCommand::StartAttempt { afresh: true, .. })))
        };
        assert_eq!((0..1000).find(starts_afresh), Some(expected), "{lasts}");
    }
}

#[test]
fn a_new_leader_publishes_the_attempt_of_the_last_unless_their_shares_differ() {
    // (the checkpoint was recorded before the election, how the second member's input was shared out)
    for (is_recorded, sharing) in [(true, 7), (false, 7), (false, 8)] {
        let (mut catalog, now) = (running(), Instant::now());
        let placement = Placement { homes: vec![vec![NodeId(0), NodeId(1)], vec![NodeId(1), NodeId(0)]] };
        let start =
            RunCommand::StartAttempt { term: 0, run: 1, placement, keepers: None, afresh: true, at_ms: 0 };
        let Ok(Outcome::Job(attempt)) = catalog.apply(&start.into()) else { panic!("no attempt") };
        let checkpoint = checkpoint_of(attempt, true, &[0, 1]);
        let Command::Runs(RunCommand::Checkpoint { checkpoint: whole, .. }) = checkpoint.clone() else {
            unreachable!()
        };
        let recorded = is_recorded.then_some(checkpoint);
        let seal = RunCommand::NextChangeset { term: 0, attempt, changeset: 1 }.into();
        for command in recorded.into_iter().chain([seal, RunCommand::Elected { term: 1 }.into()]) {
            catalog.apply(&command).unwrap();
        }
        let mut coordinator = Coordinator::new(Slot::Live, 1, None, now);
        let observed = Observation { now, at_ms: 0, slow: [].into(), straggler: None };
        for (member, sharing, changes) in [(0, 7, whole.changes), (1, sharing, Vec::new())] {
            assert!(matches!(coordinator.next(&catalog, &observed), Step::Wait(_)));
            coordinator.tracker().unwrap().saved(Saved {
                is_passed_over: false,
                member: NodeId(member),
                round: 0,
                changesets_taken: 1,
                loaded: None,
                sharing: Some(sharing),
                fixpoint: true,
                header: Default::default(),
                changes,
                bundle: None,
                lines: 5,
            });
        }
        while let Step::Propose(command) = coordinator.next(&catalog, &observed) {
            catalog.apply(&command).unwrap();
        }
        let expected = if sharing == 7 { (1, 10) } else { (0, 0) };
        assert_eq!((catalog.latest().version, catalog.latest().triples), expected);
        assert!(catalog.attempt(Slot::Live).is_none());
    }
}

#[test]
fn a_slow_member_is_waited_for_as_long_as_the_work_that_would_be_lost_has_taken() {
    // (case, from and until which second it is slow, the second of an election, GiB of room elsewhere, when the attempt is ended)
    let cases = [
        ("little to lose", 5..1000, 0, 100, Some(5)),
        ("a spell after long loading", 600..660, 0, 100, None),
        ("slow for good", 600..9000, 0, 100, Some(1188)),
        ("it hands over the lead", 600..9000, 600, 100, Some(1190)),
        ("no room for its part", 5..1000, 0, 1, None),
    ];
    for (case, slow, elected_at, room, expected) in cases {
        let (mut catalog, start) = (running(), Instant::now());
        let placement = Placement { homes: vec![vec![NodeId(0), NodeId(1)], vec![NodeId(2), NodeId(0)]] };
        catalog
            .apply(
                &RunCommand::StartAttempt {
                    term: 0,
                    run: 1,
                    placement,
                    keepers: None,
                    afresh: true,
                    at_ms: 0,
                }
                .into(),
            )
            .unwrap();
        let mut coordinator = Coordinator::new(Slot::Live, 0, None, start);
        let observe = |second: u64, is_slow: bool| Observation {
            now: start + Duration::from_secs(second),
            at_ms: second * 1000,
            slow: is_slow.then_some(NodeId(1)).into_iter().collect(),
            straggler: None,
        };
        let ended = (elected_at..2000).find_map(|second| {
            let step = coordinator.next(&catalog, &observe(second, slow.contains(&second)));
            let disk = DiskUse { run_bytes: 3 << 30, room_bytes: room << 30 };
            (0..3).for_each(|member| coordinator.tracker().unwrap().measured(NodeId(member), disk));
            if let Step::Propose(command) = step { Some((second, command)) } else { None }
        });
        assert_eq!(ended.as_ref().map(|(second, _)| *second), expected, "{case}");

        // Once idle, it seems well again.
        let Some((second, end)) = ended else { continue };
        catalog.apply(&end).unwrap();
        let next = (second + 1..second + 9).find_map(|second| {
            coordinator.answering([0, 1, 2].map(NodeId).into());
            match coordinator.next(&catalog, &observe(second, false)) {
                Step::Propose(Command::Runs(RunCommand::StartAttempt { placement, keepers, .. })) => {
                    Some(keepers.unwrap_or(placement).nodes())
                }
                _ => None,
            }
        });
        assert_eq!(next, Some([0, 2].map(NodeId).into()), "{case}");
    }
}

#[test]
fn a_report_says_why_a_checkpoint_was_given_up_after_its_attempt_had_ended() {
    let mut afresh = start_attempt(1);
    if let Command::Runs(RunCommand::StartAttempt { afresh, .. }) = &mut afresh {
        *afresh = true;
    }
    let rules = Arc::new(vec![RuleFile { name: "new".into(), text: String::new() }]);
    for (command, words) in [
        (
            InputCommand::Withdraw { batch: "a".into(), along: Vec::new(), if_match: None, if_after: None }
                .into(),
            "a batch was withdrawn",
        ),
        (RunCommand::SetRules { rules, at_ms: 0 }.into(), "the rules were changed"),
        (afresh, "no node that was up"),
    ] {
        let mut catalog = running();
        for command in
            [checkpoint(false, &[0, 1]), end_attempt(), RunCommand::Elected { term: 1 }.into(), command]
        {
            catalog.apply(&command).unwrap();
        }
        let reason = catalog.runs.reports()[&1].attempts[0].ended_by.as_ref().unwrap();
        assert!(reason.starts_with("a node was slow") && reason.contains(words), "{reason}");
    }
}

/// Saves the batch of `job` with something changed.
fn save_with(job: u64, batch: &str, change: impl Fn(&mut Upload)) -> Command {
    let mut command = save(job, batch, &[0, 1, 2]);
    let Command::Inputs(InputCommand::SaveBatch { upload, .. }) = &mut command else { unreachable!() };
    change(upload);
    command
}

#[test]
fn if_match_fails_unless_the_version_has_every_batch_and_withdrawal() {
    let matching = |job, batch, version| save_with(job, batch, |upload| upload.if_match = Some(version));
    let mut catalog = running();
    assert_eq!(catalog.apply(&matching(1, "b", 0)), Err(Refusal::Changed(0)));
    assert_eq!(catalog.apply(&matching(1, "b", 1)), Err(Refusal::Changed(1)));
    catalog.apply(&checkpoint(true, &[0, 1])).and_then(|_| catalog.apply(&publish())).unwrap();

    let mut withdrawn = catalog.clone();
    withdrawn
        .apply(
            &InputCommand::Withdraw { batch: "a".into(), along: Vec::new(), if_match: None, if_after: None }
                .into(),
        )
        .unwrap();
    assert_eq!(withdrawn.apply(&matching(1, "b", 1)), Err(Refusal::Changed(1)));
    assert!(matches!(catalog.apply(&matching(1, "b", 1)), Ok(Outcome::Saved { created: true, .. })));
    assert!(matches!(catalog.apply(&matching(1, "b", 1)), Ok(Outcome::Saved { created: false, .. })));
    assert_eq!(catalog.apply(&matching(2, "c", 1)), Err(Refusal::Changed(1)));
}

#[test]
fn a_batch_that_is_to_follow_a_sequence_is_refused_after_another_but_may_be_repeated() {
    let after = |job, batch, sequence| {
        let Command::Inputs(InputCommand::SaveBatch { job, batch, upload }) = save(job, batch, &[0, 1, 2])
        else {
            unreachable!()
        };
        InputCommand::SaveBatch { job, batch, upload: Upload { if_after: Some(sequence), ..*upload }.into() }
            .into()
    };
    let mut catalog = running();
    assert_eq!(catalog.apply(&after(1, "b", 0)), Err(Refusal::Changed(0)));
    assert!(matches!(catalog.apply(&after(1, "b", 1)), Ok(Outcome::Saved { created: true, .. })));
    assert!(matches!(catalog.apply(&after(1, "b", 1)), Ok(Outcome::Saved { created: false, .. })));
    assert_eq!(catalog.apply(&after(2, "c", 1)), Err(Refusal::Changed(0)));
}

#[test]
fn new_rules_start_from_the_batches_only_if_that_is_asked_for_or_the_partitions_are_too_few() {
    let set_rules = |name: &str| {
        RunCommand::SetRules {
            rules: Arc::new(vec![RuleFile { name: name.into(), text: String::new() }]),
            at_ms: 0,
        }
        .into()
    };
    let run = |rebuild| RunCommand::StartRun { rebuild, at_ms: 0 }.into();
    // (partitions, how the run is started, whether the engine asks for a rebuild, whether that is from the batches)
    let cases = [
        (8, run(false), false, false),
        (16, run(false), true, false),
        (8, run(false), true, true),
        (16, run(true), false, true),
    ];
    for (partitions, start, gives_way, from_batches) in cases {
        let mut catalog = running();
        let placement = Placement { homes: vec![vec![NodeId(0), NodeId(1)]; partitions] };
        let attempt = |run, afresh| {
            RunCommand::StartAttempt {
                term: 0,
                run,
                placement: placement.clone(),
                keepers: None,
                afresh,
                at_ms: 0,
            }
            .into()
        };
        let publish =
            RunCommand::Publish { term: 0, attempt: JobId(4), triples: 9, details: String::new(), at_ms: 0 }
                .into();
        let version = [attempt(1, true), checkpoint_of(JobId(4), true, &[0, 1]), publish];
        for command in version.into_iter().chain([set_rules("a"), start, attempt(2, false)]) {
            catalog.apply(&command).unwrap();
        }
        if gives_way {
            catalog
                .apply(
                    &RunCommand::TurnToRebuild { term: 0, attempt: catalog.attempt(Slot::Live).unwrap().id }
                        .into(),
                )
                .unwrap();
            catalog.apply(&attempt(2, false)).unwrap();
        }
        // The second change sets the run back.
        catalog.apply(&set_rules("b")).unwrap();
        let (is_rebuild, earlier) =
            (gives_way || from_batches, catalog.run(Slot::Live).unwrap().earlier_rules.clone());
        assert_eq!(
            earlier.map(|it| it.rules),
            (!is_rebuild).then(|| catalog.rules_of(catalog.latest()).clone())
        );
        let (report, has_start) =
            (&catalog.runs.reports()[&2], catalog.runs.main().run.as_ref().unwrap().closure.is_some());
        assert_eq!(
            (report.rebuild, report.from_batches, has_start),
            (is_rebuild, from_batches, !from_batches)
        );
    }
}

#[test]
fn patches_wait_once_a_deletion_has_thrown_work_away() {
    let patch = save_with(1, "b", |upload| upload.source.kind = tessera_api::BatchKind::Patch);
    for (rounds, is_guarded) in [(vec![], false), (vec![checkpoint(true, &[0, 1])], true)] {
        let mut catalog = running();
        for command in rounds
            .iter()
            .chain(&[RunCommand::TurnToRebuild { term: 0, attempt: ATTEMPT }.into(), start_attempt(0)])
        {
            catalog.apply(command).unwrap();
        }
        let [Changeset { batches, forgotten, sealed }] = &catalog.attempt(Slot::Live).unwrap().changesets[..]
        else {
            panic!("a rebuild has one changeset")
        };
        assert!(*batches == ["a"] && forgotten.is_empty() && sealed.is_empty());
        assert_eq!(
            catalog.apply(&RunCommand::TurnToRebuild { term: 0, attempt: ATTEMPT }.into()),
            Err(Refusal::Superseded)
        );
        assert_eq!(catalog.apply(&patch) == Err(Refusal::Guarded), is_guarded);
        assert!(catalog.apply(&save(2, "c", &[0, 1, 2])).is_ok());
    }
}

#[test]
fn versions_under_the_same_rules_share_one_copy_of_them() {
    let mut catalog = running();
    catalog.apply(&RunCommand::CancelRun { run: 1, at_ms: 0 }.into()).unwrap();
    let sets = ["rdfs", "rdfs", "owl-rl", "rdfs"].map(|name| Arc::new(RuleFile::built_in_set(name).unwrap()));
    for (rules, run) in sets.iter().zip(2..) {
        catalog.apply(&RunCommand::SetRules { rules: rules.clone(), at_ms: 0 }.into()).unwrap();
        catalog.apply(&RunCommand::StartRun { rebuild: true, at_ms: 0 }.into()).unwrap();
        let placement = Placement { homes: vec![vec![NodeId(0), NodeId(1)]] };
        catalog
            .apply(
                &RunCommand::StartAttempt { term: 0, run, placement, keepers: None, afresh: true, at_ms: 0 }
                    .into(),
            )
            .unwrap();
        let attempt = catalog.attempt(Slot::Live).unwrap().id;
        catalog.apply(&checkpoint_of(attempt, true, &[0, 1])).unwrap();
        catalog
            .apply(
                &RunCommand::Publish { term: 0, attempt, triples: 9, details: String::new(), at_ms: 0 }
                    .into(),
            )
            .unwrap();
    }
    assert!(catalog.runs.main().versions.values().skip(1).map(|version| catalog.rules_of(version)).eq(&sets));
    // Version 0 has no rules.
    assert_eq!(catalog.runs.rule_sets().len(), 3);
}

#[test]
fn a_lost_version_takes_no_new_reader_and_is_recomputed_though_nothing_waits() {
    let mut catalog = running();
    let (read, run): (Command, Command) = (
        FileCommand::Open { owner: holder(2), purpose: Purpose::Read(1) }.into(),
        RunCommand::StartRun { rebuild: false, at_ms: 0 }.into(),
    );
    for command in [checkpoint(true, &[0, 1]), publish(), read.clone(), run.clone()] {
        catalog.apply(&command).unwrap();
    }
    assert_eq!(catalog.runs.main().run, None);
    for node in [0, 1] {
        catalog
            .apply(&FileCommand::Lost { holder: holder(node), files: vec![file(ATTEMPT.0)] }.into())
            .unwrap();
    }
    assert_eq!(catalog.apply(&read), Err(Refusal::VersionLost(1)));
    catalog.apply(&run).unwrap();
    assert!(catalog.runs.main().run.is_some());
}

#[test]
fn an_earlier_version_is_kept_while_its_holders_may_return() {
    let mut catalog = running();
    let gone = |node| MemberCommand::Silent { holder: holder(node), health: Health::Gone }.into();
    let join = |node| {
        MemberCommand::Join { profile: Profile { machine: format!("new-{node}"), ..profile(node, 0) } }.into()
    };
    let ready = MemberCommand::Ready { holder: holder(4), missing: Vec::new() }.into();
    let run = RunCommand::StartRun { rebuild: false, at_ms: 0 }.into();
    for command in [checkpoint(true, &[0, 1]), publish(), join(4), join(5), ready, gone(0), gone(1), run] {
        catalog.apply(&command).unwrap();
    }
    let placement = Placement { homes: vec![vec![NodeId(2), NodeId(4)]] };
    catalog
        .apply(
            &RunCommand::StartAttempt { term: 0, run: 2, placement, keepers: None, afresh: true, at_ms: 0 }
                .into(),
        )
        .unwrap();
    let attempt = catalog.attempt(Slot::Live).unwrap().id;
    catalog.apply(&checkpoint_of(attempt, true, &[2, 4])).unwrap();
    catalog
        .apply(&RunCommand::Publish { term: 0, attempt, triples: 9, details: String::new(), at_ms: 0 }.into())
        .unwrap();
    assert!(catalog.runs.main().closures.keys().eq(&[1, 2]));
    assert_eq!(catalog.under_replicated(), 1, "the chunk counts, but not the segment of the earlier version");

    let lost = |node| FileCommand::Lost { holder: holder(node), files: vec![file(ATTEMPT.0)] }.into();
    for command in [
        SettingCommand::SetTag { name: "cited".into(), version: Some(1), at_ms: 0 }.into(),
        MemberCommand::Drain { node: NodeId(0), draining: true }.into(),
    ] {
        catalog.apply(&command).unwrap();
    }
    assert_eq!((catalog.tagged("cited"), catalog.under_replicated()), (Ok(1), 2));
    catalog.apply(&SettingCommand::SetTag { name: "cited".into(), version: None, at_ms: 0 }.into()).unwrap();
    let place = RunCommand::Place {
        layout: catalog.runs.main().closures[&1].layout,
        placement: Placement { homes: vec![vec![NodeId(2), NodeId(4)]] },
    }
    .into();
    let removals = [0, 1].map(|node| {
        [
            FileCommand::Lost { holder: holder(node), files: vec![file(0)] }.into(),
            MemberCommand::Remove { node: NodeId(node) }.into(),
        ]
    });
    for commands in [[&[place], removals.as_flattened()].concat(), vec![lost(0), lost(1)]] {
        let mut catalog = catalog.clone();
        commands.iter().for_each(|command| _ = catalog.apply(command).unwrap());
        assert!(catalog.runs.main().closures.keys().eq(&[2]), "{commands:?}");
    }
}

#[test]
fn a_node_waits_for_the_segments_that_it_came_back_without() {
    let mut catalog = running();
    let ready = MemberCommand::Ready { holder: holder(0), missing: vec![file(ATTEMPT.0)] }.into();
    [checkpoint(true, &[0, 1]), publish(), ready].iter().for_each(|it| _ = catalog.apply(it).unwrap());
    assert_eq!(catalog.copies_awaited(NodeId(0)), 1);
    let files = vec![file(ATTEMPT.0)];
    let Ok(Outcome::Job(job)) =
        catalog.apply(&FileCommand::Open { owner: holder(2), purpose: Purpose::Fetch(files.clone()) }.into())
    else {
        panic!()
    };
    catalog.apply(&FileCommand::Fetched { job, files }.into()).unwrap();
    assert_eq!(catalog.copies_awaited(NodeId(0)), 0);
}

#[test]
fn a_segment_in_one_zone_is_short_of_copies_and_another_zone_is_first_in_line() {
    let mut catalog = running();
    [checkpoint(true, &[0, 1]), publish()].iter().for_each(|it| _ = catalog.apply(it).unwrap());
    for (node, zone) in (0..).zip(["a", "a", "b", "b"]) {
        catalog
            .apply(&MemberCommand::Join { profile: Profile { zone: zone.into(), ..profile(node, 0) } }.into())
            .unwrap();
        catalog.apply(&MemberCommand::Ready { holder: holder(node), missing: Vec::new() }.into()).unwrap();
    }
    assert_eq!(catalog.under_replicated(), 1);
    let lines = [2, 3].map(|node| tessera_catalog::policy::Watch::new(NodeId(node)).look(&catalog).stand_in);
    assert_eq!(lines.concat(), [(file(ATTEMPT.0), 1)]);
}

/// Publishes one more version, by a rebuild.
fn publish_another(catalog: &mut Catalog) {
    let Ok(Outcome::Run(run)) = catalog.apply(&RunCommand::StartRun { rebuild: true, at_ms: 0 }.into())
    else {
        panic!()
    };
    let placement = Placement { homes: vec![vec![NodeId(0), NodeId(1)]] };
    catalog
        .apply(
            &RunCommand::StartAttempt { term: 0, run, placement, keepers: None, afresh: true, at_ms: 0 }
                .into(),
        )
        .unwrap();
    let attempt = catalog.attempt(Slot::Live).unwrap().id;
    catalog.apply(&checkpoint_of(attempt, true, &[0, 1])).unwrap();
    catalog
        .apply(&RunCommand::Publish { term: 0, attempt, triples: 9, details: String::new(), at_ms: 0 }.into())
        .unwrap();
}

/// Publishes the run in progress.
fn finish_run(catalog: &mut Catalog) {
    assert!(catalog.runs.main().run.is_some());
    publish_another(catalog);
}

const PURGE: Command = Command::Inputs(InputCommand::Purge { at_ms: 0, tags: None, request: None });

const FOLLOW: Command = Command::Inputs(InputCommand::NoteFollowers { until_ms: 1 });

#[test]
fn each_version_has_its_own_grace_once_there_are_followers() {
    let mut catalog = running();
    finish_run(&mut catalog);
    let grace =
        |catalog: &Catalog| (catalog.inputs.followers().await_latest, catalog.inputs.followers().waited_ms);
    assert_eq!(grace(&catalog), (false, 0));
    for command in [FOLLOW, InputCommand::NoteGrace { version: 1, waited_ms: 9 }.into(), FOLLOW] {
        catalog.apply(&command).unwrap();
    }
    assert_eq!(grace(&catalog), (true, 9), "no request lengthens it");
    publish_another(&mut catalog);
    catalog.apply(&InputCommand::NoteGrace { version: 1, waited_ms: 10 }.into()).unwrap();
    assert_eq!(grace(&catalog), (true, 0));
}

#[test]
fn nothing_is_taken_from_the_version_before_a_purge() {
    let mut catalog = running();
    catalog.apply(&FOLLOW).unwrap();
    catalog.apply(&PURGE).unwrap();
    catalog.apply(&save(1, "published", &[0, 1, 2])).unwrap();
    finish_run(&mut catalog);
    catalog.apply(&save(2, "waiting", &[0, 1, 2])).unwrap();
    let withdraw = |batch: &str| {
        InputCommand::Withdraw { batch: batch.into(), along: Vec::new(), if_match: None, if_after: None }
            .into()
    };
    let rules = Arc::new(vec![RuleFile { name: "new".into(), text: String::new() }]);
    assert_eq!(catalog.apply(&withdraw("published")), Err(Refusal::Purging));
    assert_eq!(catalog.apply(&RunCommand::SetRules { rules, at_ms: 0 }.into()), Err(Refusal::Purging));
    catalog.apply(&withdraw("waiting")).unwrap();
    catalog.apply(&RunCommand::SetRules { rules: Rules::default(), at_ms: 0 }.into()).unwrap();
}

#[test]
fn a_purge_ends_with_a_run_that_was_to_publish_a_deletion_for_followers() {
    // (whether anybody follows, whether a withdrawal waits, whether the purge goes on)
    for (is_followed, withdraws, goes_on) in [(true, true, false), (true, false, true), (false, true, true)] {
        for end in [
            RunCommand::CancelRun { run: 2, at_ms: 0 }.into(),
            RunCommand::FailRun { term: 0, run: 2, reason: String::new(), at_ms: 0 }.into(),
        ] {
            let mut catalog = running();
            finish_run(&mut catalog);
            let withdraw = InputCommand::Withdraw {
                batch: "a".into(),
                along: Vec::new(),
                if_match: None,
                if_after: None,
            }
            .into();
            let change = if withdraws { withdraw } else { save(1, "b", &[0, 1, 2]) };
            is_followed.then(|| catalog.apply(&FOLLOW).unwrap());
            for command in [change, RunCommand::StartRun { rebuild: false, at_ms: 0 }.into(), PURGE, end] {
                catalog.apply(&command).unwrap();
            }
            assert_eq!(
                (catalog.running_purge().is_some(), catalog.is_purge_unfinished()),
                (goes_on, !goes_on)
            );
        }
    }
}

#[test]
fn a_purge_that_an_upgrade_interrupts_publishes_the_rebuild_first() {
    for is_cancelled in [false, true] {
        let mut catalog = running();
        finish_run(&mut catalog);
        assert_eq!(catalog.apply(&PURGE), Ok(Outcome::Run(2)));
        *catalog.runs.stage_edition() = 0;
        catalog.apply(&Recovered { jobs_skipped: 1 }).unwrap();
        assert!(catalog.running_purge().is_none());
        assert_eq!(catalog.apply(&PURGE), Ok(Outcome::Run(2)));
        if is_cancelled {
            catalog.apply(&RunCommand::CancelRun { run: 2, at_ms: 0 }.into()).unwrap();
            assert!(catalog.runs.main().run.is_none() && catalog.is_purge_unfinished());
        } else {
            finish_run(&mut catalog);
            assert!(catalog.purge_to_rewrite().is_some() && !catalog.has_news() && catalog.is_readable(1));
            assert_eq!((catalog.runs.reports()[&2].version, catalog.runs.reports()[&2].ended_ms), (3, None));
            assert!(catalog.inputs.followers().await_latest);
        }
    }
}

/// Under `.srl` rules and with a follower, run 2 is a purge of version 1, and batch `b` has come since.
fn purging() -> Catalog {
    let mut catalog = running();
    let rules = Arc::new(vec![RuleFile { name: "own.srl".into(), text: String::new() }]);
    catalog.apply(&RunCommand::SetRules { rules, at_ms: 0 }.into()).unwrap();
    finish_run(&mut catalog);
    [FOLLOW, PURGE, save(1, "b", &[0, 1, 2])].iter().for_each(|it| _ = catalog.apply(it).unwrap());
    catalog
}

/// Takes that purge to its next fixpoint.
fn rewrite_and_rebuild(catalog: &mut Catalog) {
    let Ok(Outcome::Job(job)) =
        catalog.apply(&FileCommand::Open { owner: holder(2), purpose: Purpose::Write }.into())
    else {
        panic!()
    };
    let (through, (batches, volumes)) = (catalog.purge_to_rewrite().unwrap().through, Default::default());
    catalog.apply(&InputCommand::RewriteBatches { job, run: 2, through, batches, volumes }.into()).unwrap();
    finish_run(catalog);
}

#[test]
fn purges_that_are_repeated_beside_additions_do_not_start_over_for_ever() {
    let mut catalog = purging();
    let is_refused = (0..9).any(|number| {
        catalog.apply(&PURGE).unwrap();
        let Ok(Outcome::Job(job)) =
            catalog.apply(&FileCommand::Open { owner: holder(0), purpose: Purpose::Write }.into())
        else {
            panic!()
        };
        let saved = catalog.apply(&save(job.0, &format!("b{number}"), &[0, 1, 2]));
        saved.inspect_err(|refusal| assert_eq!(*refusal, Refusal::Purging)).is_err()
    });
    let before = catalog.inputs.purge().clone();
    catalog.apply(&PURGE).unwrap();
    assert!(is_refused && *catalog.inputs.purge() == before);
}

#[test]
fn a_purge_hides_no_lost_conclusion_behind_its_stand_in() {
    for afresh in [true, false] {
        let mut catalog = purging();
        rewrite_and_rebuild(&mut catalog);
        let placement = Placement { homes: vec![vec![NodeId(0), NodeId(1)]] };
        catalog
            .apply(
                &RunCommand::StartAttempt { term: 0, run: 2, placement, keepers: None, afresh, at_ms: 0 }
                    .into(),
            )
            .unwrap();
        let attempt = catalog.attempt(Slot::Live).unwrap().clone();
        assert_eq!(attempt.changesets[0].batches, [if afresh { "a" } else { "b" }]);
        catalog.apply(&RunCommand::TurnToRebuild { term: 0, attempt: attempt.id }.into()).unwrap();
        assert_eq!(catalog.apply(&save(2, "c", &[0, 1, 2])), Err(Refusal::Purging));
    }
}

#[test]
fn a_purge_that_gives_way_twice_keeps_both_steps_unless_the_later_deletes() {
    use tessera_catalog::{ChangeStep, PackedRows, RowsKind, StepRows};
    for later in [RowsKind::Additions, RowsKind::Any] {
        let mut catalog = purging();
        for (batch, kind) in [(None, RowsKind::Additions), (Some(save(2, "c", &[0, 1, 2])), later)] {
            batch.iter().chain(&[PURGE]).for_each(|it| _ = catalog.apply(it).unwrap());
            finish_run(&mut catalog);
            while let Some((since, version)) = catalog.next_step() {
                let rows = StepRows::Small(PackedRows { kind, ..PackedRows::default() });
                let step = ChangeStep { since, version, at_ms: 0, rows, datasets: Vec::new() };
                catalog.apply(&RunCommand::RecordStep { step: step.into() }.into()).unwrap();
            }
        }
        rewrite_and_rebuild(&mut catalog);
        assert_eq!(catalog.inputs.last_purge().version, 4);
        let are_kept = [2, 4].map(|version| catalog.change_route(1, version, 0).is_some());
        assert_eq!(are_kept, [later == RowsKind::Additions; 2]);
    }
}

#[test]
fn large_steps_are_kept_by_their_age() {
    use tessera_catalog::{ChangeStep, StepRows};
    const DAY_MS: u64 = 86_400_000;
    let mut catalog = running();
    let publish = |catalog: &mut Catalog, at_ms| {
        publish_another(catalog);
        let (since, version) = catalog.next_step().unwrap();
        let step = ChangeStep { since, version, at_ms, rows: StepRows::Large, datasets: Vec::new() };
        catalog.apply(&RunCommand::RecordStep { step: step.into() }.into()).unwrap();
    };
    (1..=10).for_each(|day| publish(&mut catalog, day * DAY_MS));
    let reach = |since| catalog.change_route(since, 10, 10 * DAY_MS).and_then(|route| route.compared);
    assert_eq!([reach(2), reach(3)], [None, Some((3, 10))]);
    assert!(catalog.runs.main().closures.keys().copied().eq(3..=10) && !catalog.is_readable(7));
    (0..100).for_each(|_| publish(&mut catalog, 10 * DAY_MS));
    assert_eq!(catalog.runs.main().closures.len(), 108);
    let rules = Arc::new(vec![RuleFile { name: "long".into(), text: " ".repeat(200_000) }]);
    catalog.apply(&RunCommand::SetRules { rules, at_ms: 0 }.into()).unwrap();
    (0..100).for_each(|_| publish(&mut catalog, 10 * DAY_MS));
    assert_eq!(catalog.runs.main().closures.len(), 65, "the catalog has no room for more of these");
    catalog.apply(&RunCommand::FreeOldVersions.into()).unwrap();
    assert_eq!(catalog.runs.main().closures.len(), 3);
}

#[test]
fn a_week_of_hourly_loads_displaces_no_small_step() {
    use tessera_catalog::{ChangeStep, PackedRows, StepRows};
    let mut catalog = running();
    for (since, count) in (0..2 * 168).zip([10, 38_000].into_iter().cycle()) {
        publish_another(&mut catalog);
        let rows = StepRows::Small(PackedRows { count, ..PackedRows::default() });
        let mut step = ChangeStep { since, version: since + 1, at_ms: 0, rows, datasets: Vec::new() };
        if !catalog.has_room_for_rows_of(&step) {
            assert!(count > 10, "an edit keeps no closure");
            step.rows = StepRows::Large;
        }
        catalog.apply(&RunCommand::RecordStep { step: step.into() }.into()).unwrap();
    }
    assert!((1..2 * 168).all(|since| catalog.change_route(since, 2 * 168, 0).is_some()));
}

/// Ten rebuilds, each a large step. Version 2 is being read.
fn with_large_steps() -> Catalog {
    use tessera_catalog::{ChangeStep, StepRows};
    let mut catalog = running();
    for version in 1..=10 {
        publish_another(&mut catalog);
        let step =
            ChangeStep { since: version - 1, version, at_ms: 0, rows: StepRows::Large, datasets: Vec::new() };
        catalog.apply(&RunCommand::RecordStep { step: step.into() }.into()).unwrap();
        if version == 2 {
            catalog.apply(&FileCommand::Open { owner: holder(0), purpose: Purpose::Read(2) }.into()).unwrap();
        }
    }
    catalog
}

#[test]
fn a_run_is_no_runaway_while_large_steps_take_its_room() {
    let (mut catalog, start) = (with_large_steps(), Instant::now());
    let Ok(Outcome::Run(run)) = catalog.apply(&RunCommand::StartRun { rebuild: true, at_ms: 0 }.into())
    else {
        panic!()
    };
    let mut coordinator = Coordinator::new(Slot::Live, 0, None, start);
    let (mut proposed, at) = (Vec::new(), |seconds| start + Duration::from_secs(seconds));
    for now in (0..60).map(at) {
        if catalog.runs.main().run.is_some() && catalog.attempt(Slot::Live).is_none() {
            let placement = Placement { homes: vec![vec![NodeId(0), NodeId(1)]] };
            catalog
                .apply(
                    &RunCommand::StartAttempt {
                        term: 0,
                        run,
                        placement,
                        keepers: None,
                        afresh: true,
                        at_ms: 0,
                    }
                    .into(),
                )
                .unwrap();
        }
        if let Some(tracker) = coordinator.tracker() {
            let full = DiskUse { run_bytes: 1 << 30, room_bytes: 0 };
            [0, 1].into_iter().for_each(|member| tracker.measured(NodeId(member), full));
        }
        let observed = Observation { now, at_ms: 0, slow: [].into(), straggler: None };
        if let Step::Propose(command) = coordinator.next(&catalog, &observed) {
            catalog.apply(&command).unwrap();
            proposed.push(command);
        }
    }
    assert!(
        matches!(
            proposed[..],
            [
                Command::Runs(RunCommand::FreeLargeSteps { .. }),
                Command::Runs(RunCommand::EndAttempt { .. }),
                Command::Runs(RunCommand::StopRunaway { .. })
            ]
        ),
        "{proposed:?}"
    );
    assert!(catalog.runs.main().closures.keys().eq(&[2, 8, 9, 10]));
}

#[test]
fn a_short_disk_gives_up_the_oldest_large_steps_before_any_reader() {
    let mut catalog = with_large_steps();
    // Each closure has one byte, and seven are old. (the room that is left, and the closures that stay)
    let cases: [(u64, &[u64]); 4] = [
        (7, &[1, 2, 3, 4, 5, 6, 7, 8, 9, 10]),
        (4, &[2, 5, 6, 7, 8, 9, 10]),
        (1, &[2, 8, 9, 10]),
        (0, &[8, 9, 10]),
    ];
    for (room_bytes, kept) in cases {
        if let Some(command) = catalog.way_to_keep_room(NodeId(0), room_bytes) {
            catalog.apply(&command).unwrap();
        }
        assert_eq!(Vec::from_iter(catalog.runs.main().closures.keys().copied()), kept, "{room_bytes}");
        assert_eq!(catalog.is_readable(2), room_bytes > 0);
    }
}

#[test]
fn readers_give_way_to_a_short_disk_without_any_large_step() {
    let mut catalog = with_large_steps();
    assert!(!catalog.are_readers_in_the_way(NodeId(0), 0));
    catalog.apply(&RunCommand::FreeLargeSteps { before: 5 }.into()).unwrap();
    assert_eq!([0, 1].map(|room_bytes| catalog.are_readers_in_the_way(NodeId(0), room_bytes)), [true, false]);
    catalog.apply(&RunCommand::FreeReadVersions.into()).unwrap();
    assert!(catalog.runs.main().closures.keys().copied().eq(5..=10));
}

#[test]
fn only_large_steps_and_those_not_yet_recorded_keep_closures() {
    use tessera_catalog::{ChangeStep, PackedRows, StepRows};
    let mut catalog = running();
    let record = |(since, version), is_small: bool| {
        let rows = is_small.then(|| PackedRows { count: 1, ..PackedRows::default() });
        let rows = rows.map_or(StepRows::Large, StepRows::Small);
        RunCommand::RecordStep {
            step: Arc::new(ChangeStep { since, version, at_ms: 0, rows, datasets: Vec::new() }),
        }
        .into()
    };
    for version in 1..=12 {
        publish_another(&mut catalog);
        catalog.apply(&record((version - 1, version), ![1, 4, 7].contains(&version))).unwrap();
    }
    catalog.apply(&RunCommand::FreeLargeSteps { before: 1 }.into()).unwrap();
    assert!(catalog.runs.main().closures.keys().eq(&[3, 4, 6, 7, 10, 11, 12]) && !catalog.is_readable(7));
    assert_eq!(catalog.apply(&record((11, 12), true)), Err(Refusal::Superseded));
    let route = |catalog: &Catalog, since, version, days: u64| {
        catalog.change_route(since, version, days * 86_400_000).map(|it| (it.steps.len(), it.compared))
    };
    assert_eq!(route(&catalog, 1, 9, 6), Some((4, Some((3, 7)))));
    assert_eq!(route(&catalog, 7, 9, 6), Some((2, None)));
    assert_eq!(route(&catalog, 1, 9, 7), None);

    // A leader that is far behind skips versions, and leaves no gap.
    (0..70).for_each(|_| publish_another(&mut catalog));
    assert_eq!((catalog.next_step(), catalog.runs.main().closures.len()), (Some((12, 19)), 69));
    assert_eq!((route(&catalog, 8, 82, 0), route(&catalog, 13, 82, 0)), (Some((4, Some((12, 82)))), None));
    catalog.apply(&RunCommand::FreeOldVersions.into()).unwrap();
    assert!(catalog.runs.main().closures.keys().eq(&[80, 81, 82]));
    assert_eq!((route(&catalog, 7, 9, 0), route(&catalog, 8, 82, 0)), (Some((2, None)), None));
}

#[test]
fn an_update_that_was_tested_before_a_refill_is_refused_if_that_has_changed_labels() {
    for is_relabelled in [false, true] {
        let mut catalog = running();
        for command in [checkpoint(true, &[0, 1]), publish()] {
            catalog.apply(&command).unwrap();
        }
        let (
            Command::Inputs(InputCommand::SaveBatch { upload: again, .. }),
            Command::Inputs(InputCommand::SaveBatch { job, batch, mut upload }),
        ) = (save(1, "a", &[0, 1, 2]), save(2, "b", &[0, 1, 2]))
        else {
            unreachable!()
        };
        upload.if_at = Some(catalog.position());
        let (old, new) = (catalog.inputs.batches()["a"].chunks.clone(), again.chunks);
        catalog
            .apply(
                &InputCommand::RefillBatch {
                    job: JobId(1),
                    batch: "a".into(),
                    old,
                    new,
                    rows_hash: [0; 32],
                    is_relabelled,
                }
                .into(),
            )
            .unwrap();
        assert_eq!(catalog.latest().version < catalog.runs.main().labels_from, is_relabelled);
        let refusal = catalog.apply(&InputCommand::SaveBatch { job, batch, upload }.into()).err();
        assert_eq!(refusal, is_relabelled.then_some(Refusal::Changed(1)));
    }
}

#[test]
fn a_dataset_whose_failure_may_pass_is_tried_again_unasked_and_ever_more_rarely() {
    fn begin_attempt(catalog: &mut Catalog) -> (u64, JobId) {
        let run = catalog.run(Slot::Live).unwrap().id;
        let placement = Placement { homes: vec![vec![NodeId(0), NodeId(1)]] };
        catalog
            .apply(
                &RunCommand::StartAttempt { term: 0, run, placement, keepers: None, afresh: false, at_ms: 0 }
                    .into(),
            )
            .unwrap();
        (run, catalog.attempt(Slot::Live).unwrap().id)
    }
    let (mut catalog, now, mut at_ms) = (running(), Instant::now(), 0);
    let graphs = tessera_api::GraphPatterns(vec!["x:g".into()]);
    let definition = tessera_catalog::DatasetDefinition { name: "study".into(), graphs, rules: None }.into();
    for command in [RunCommand::CreateDataset { definition, at_ms }.into(), end_attempt()] {
        catalog.apply(&command).unwrap();
    }
    for (cause, pause) in [("disks", Some(15)), ("crashes", Some(30)), ("disks", Some(60)), ("data", None)] {
        assert!(catalog.dataset_in(Slot::Live).is_some());
        let ((run, attempt), reason) = (begin_attempt(&mut catalog), cause.to_owned());
        if cause == "crashes" {
            catalog
                .apply(&RunCommand::EndAttempt { term: 0, attempt, reason: reason.clone() }.into())
                .unwrap();
        }
        let failure = match cause {
            "disks" => RunCommand::StopRunaway { term: 0, attempt, reason, at_ms }.into(),
            _ => RunCommand::FailRun { term: 0, run, reason, at_ms }.into(),
        };
        catalog.apply(&failure).unwrap();
        let (_, attempt) = begin_attempt(&mut catalog);
        catalog.apply(&checkpoint_of(attempt, true, &[0, 1])).unwrap();
        catalog
            .apply(
                &RunCommand::Publish { term: 0, attempt, triples: 9, details: String::new(), at_ms }.into(),
            )
            .unwrap();
        assert!(catalog.runs.datasets()["study"].failure().is_some());

        let asks_for_run = |seconds: &u64| {
            let observed =
                Observation { now, at_ms: at_ms + seconds * 1000, slow: [].into(), straggler: None };
            let step = Coordinator::new(Slot::Live, 0, None, now).next(&catalog, &observed);
            matches!(step, Step::Propose(Command::Runs(RunCommand::StartRun { .. })))
        };
        assert_eq!((0..1000).find(asks_for_run), pause, "{cause}");
        at_ms += pause.unwrap_or(0) * 1000;
        catalog.apply(&RunCommand::StartRun { rebuild: false, at_ms }.into()).unwrap();
    }
}

/// Run 1 waits for the first run of a dataset.
fn with_dataset() -> Catalog {
    let mut catalog = running();
    let graphs = tessera_api::GraphPatterns(vec!["x:g".into()]);
    let definition = tessera_catalog::DatasetDefinition { name: "study".into(), graphs, rules: None }.into();
    [RunCommand::CreateDataset { definition, at_ms: 0 }.into(), end_attempt()]
        .iter()
        .for_each(|it| _ = catalog.apply(it).unwrap());
    catalog
}

/// Ends the run that has the live slot, at a fixpoint or for lack of disk.
fn end_next_run(catalog: &mut Catalog, succeeds: bool) {
    let (run, placement) =
        (catalog.run(Slot::Live).unwrap().id, Placement { homes: vec![vec![NodeId(0), NodeId(1)]] });
    catalog
        .apply(
            &RunCommand::StartAttempt { term: 0, run, placement, keepers: None, afresh: false, at_ms: 0 }
                .into(),
        )
        .unwrap();
    let attempt = catalog.attempt(Slot::Live).unwrap().id;
    if succeeds {
        catalog.apply(&checkpoint_of(attempt, true, &[0, 1])).unwrap();
        catalog
            .apply(
                &RunCommand::Publish { term: 0, attempt, triples: 9, details: String::new(), at_ms: 0 }
                    .into(),
            )
            .unwrap();
    } else {
        catalog
            .apply(
                &RunCommand::StopRunaway { term: 0, attempt, reason: "the disks are full".into(), at_ms: 0 }
                    .into(),
            )
            .unwrap();
    }
}

fn starts_run_unasked(catalog: &Catalog) -> bool {
    let (now, later) = (Instant::now(), Duration::from_secs(1000));
    let observed = Observation { now: now + later, at_ms: 1_000_000, slow: [].into(), straggler: None };
    matches!(
        Coordinator::new(Slot::Live, 0, None, now).next(catalog, &observed),
        Step::Propose(Command::Runs(RunCommand::StartRun { .. }))
    )
}

#[test]
fn a_dataset_is_not_tried_again_unasked_while_that_would_publish_a_batch() {
    let mut catalog = with_dataset();
    [false, true].into_iter().for_each(|succeeds| end_next_run(&mut catalog, succeeds));
    assert!(starts_run_unasked(&catalog));
    catalog.apply(&save(1, "b", &[0, 1, 2])).unwrap();
    assert!(!starts_run_unasked(&catalog));
}

#[test]
fn a_dataset_is_still_tried_again_after_a_purge() {
    let mut catalog = with_dataset();
    [true, true].into_iter().for_each(|succeeds| end_next_run(&mut catalog, succeeds));
    let Ok(Outcome::Run(run)) = catalog.apply(&PURGE) else { panic!() };
    let (through, (batches, volumes)) = (catalog.purge_to_rewrite().unwrap().through, Default::default());
    catalog
        .apply(&InputCommand::RewriteBatches { job: JobId(1), run, through, batches, volumes }.into())
        .unwrap();
    [false, true].into_iter().for_each(|succeeds| end_next_run(&mut catalog, succeeds));
    assert!(catalog.inputs.purge().is_none() && catalog.runs.datasets()["study"].failure().is_some());
    assert!(starts_run_unasked(&catalog));
}

#[test]
fn a_try_of_a_dataset_that_is_cancelled_does_not_count() {
    for was_rebuilt in [false, true] {
        let mut catalog = with_dataset();
        [false, true].into_iter().for_each(|succeeds| end_next_run(&mut catalog, succeeds));
        let Ok(Outcome::Run(run)) = catalog.apply(&RunCommand::StartRun { rebuild: false, at_ms: 0 }.into())
        else {
            panic!()
        };
        if was_rebuilt {
            end_next_run(&mut catalog, true);
        }
        catalog.apply(&RunCommand::CancelRun { run, at_ms: 0 }.into()).unwrap();
        assert!(starts_run_unasked(&catalog), "{was_rebuilt}");
        // The next run takes it along, although no pause has passed.

        let Command::Inputs(InputCommand::SaveBatch { job, batch, mut upload }) = save(1, "b", &[0, 1, 2])
        else {
            panic!()
        };
        upload.source.traces.reach = Some(Box::default());
        catalog.apply(&InputCommand::SaveBatch { job, batch, upload }.into()).unwrap();
        catalog.apply(&RunCommand::StartRun { rebuild: false, at_ms: 0 }.into()).unwrap();
        assert!(catalog.dataset_in(Slot::Live).is_some(), "{was_rebuilt}");
    }
}

#[test]
fn small_batches_are_saved_during_a_large_third_changeset_and_the_attempt_still_ends() {
    let mut catalog = running();
    let try_to_save = |catalog: &mut Catalog, triples| {
        let open = FileCommand::Open { owner: holder(2), purpose: Purpose::Write };
        let Ok(Outcome::Job(job)) = catalog.apply(&open.into()) else { panic!("no job") };
        let mut command = save(job.0, &format!("batch-{}", job.0), &[0, 1, 2]);
        let Command::Inputs(InputCommand::SaveBatch { upload, .. }) = &mut command else { unreachable!() };
        upload.chunks[0].triples = triples;
        catalog.apply(&command).map(drop)
    };
    let next = |catalog: &mut Catalog, changeset| {
        catalog.apply(&RunCommand::NextChangeset { term: 0, attempt: ATTEMPT, changeset }.into())
    };
    for changeset in 1..=2 {
        try_to_save(&mut catalog, 1_000_000).unwrap();
        assert_eq!(next(&mut catalog, changeset), Ok(Outcome::Changeset(true)));
    }
    let withdraw =
        InputCommand::Withdraw { batch: "a".into(), along: Vec::new(), if_match: None, if_after: None };
    assert_eq!(catalog.apply(&withdraw.into()), Err(Refusal::Sealed));
    assert_eq!(try_to_save(&mut catalog, 1_001), Err(Refusal::Sealed));
    // However many come, each changeset takes a tenth of the one before.
    for (changeset, taken) in [(3, 100), (4, 10), (5, 1)] {
        assert_eq!((0..200).filter(|_| try_to_save(&mut catalog, 1_000).is_ok()).count(), taken);
        assert_eq!(next(&mut catalog, changeset), Ok(Outcome::Changeset(true)));
    }
    assert_eq!(try_to_save(&mut catalog, 1), Err(Refusal::Sealed));
    assert_eq!(next(&mut catalog, 6), Ok(Outcome::Changeset(false)));
}

#[test]
fn a_node_that_is_gone_is_not_removed_while_its_segments_can_be_copied() {
    let mut catalog = running();
    let gone = |node| MemberCommand::Silent { holder: holder(node), health: Health::Gone }.into();
    let fourth = Profile { machine: "fourth".into(), ..profile(4, 0) };
    for command in
        [checkpoint(true, &[0, 1]), publish(), MemberCommand::Join { profile: fourth }.into(), gone(0)]
    {
        catalog.apply(&command).unwrap();
    }
    let layout = catalog.runs.main().closures[&1].layout;
    let placement = Placement { homes: vec![vec![NodeId(1), NodeId(2)]] };
    catalog.apply(&RunCommand::Place { layout, placement }.into()).unwrap();
    catalog.apply(&FileCommand::Lost { holder: holder(0), files: vec![file(0)] }.into()).unwrap();
    let remove = MemberCommand::Remove { node: NodeId(0) }.into();
    assert_eq!(catalog.apply(&remove), Err(Refusal::NotDrained(NodeId(0))));
    catalog.apply(&gone(1)).unwrap();
    catalog.apply(&remove).unwrap();
}

#[test]
fn a_new_coordinator_counts_the_interval_from_the_last_run() {
    let (mut catalog, now) = (running(), Instant::now());
    for command in [checkpoint(true, &[0, 1]), publish(), save(1, "b", &[0, 1, 2])] {
        catalog.apply(&command).unwrap();
    }
    let starts = |at_ms| {
        let mut coordinator = Coordinator::new(Slot::Live, 0, Some(Duration::from_mins(1)), now);
        let step = coordinator.next(&catalog, &Observation { now, at_ms, slow: [].into(), straggler: None });
        matches!(step, Step::Propose(Command::Runs(RunCommand::StartRun { .. })))
    };
    assert_eq!([59_000, 60_000].map(starts), [false, true]);
}
