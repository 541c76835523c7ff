//! All jobs of up to three steps on one graph, live and in a draft, against an edit at each point of a later night.
//!
//! A job may be refused. If it succeeds, no unchanged file has undone the edit, and without an edit the graph is as the steps say.
//! Each seed takes a slice of the cases: `TESSERA_SEEDS=FROM..TO` chooses them.

use std::collections::BTreeSet;

use tessera_testkit::cluster::{request, retried};

use self::Step::*;
use crate::histories::seeds;
use crate::{PREFIXES, Site, arguments};

const CASES_PER_SEED: usize = 12;

type Subjects = BTreeSet<String>;

/// Those of *tonight* differ from night to night.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Replace,
    Add,
    AddQuads,
    AddWithId,
    Patch,
    PatchQuads,
    AddTonight,
    AddQuadsTonightWithId,
    PatchTonight,
    Drop,
    DeleteWhere,
    DeleteSubject,
    MoveAway,
    CopyAndMoveIn,
}

const UNCHANGED: [Step; 6] = [Replace, Add, AddQuads, AddWithId, Patch, PatchQuads];
const CHANGED: [Step; 3] = [AddTonight, AddQuadsTonightWithId, PatchTonight];
const UPDATES: [Step; 5] = [Drop, DeleteWhere, DeleteSubject, MoveAway, CopyAndMoveIn];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Edit {
    Delete(&'static str),
    DeleteAndPurge(&'static str),
    Insert,
    Put,
    Drop,
    Replace,
    /// Of the batch that the job's last unchanged file got on the night before.
    Withdraw,
}

#[derive(Clone, Debug)]
struct Case {
    steps: Vec<Step>,
    is_drafted: bool,
    /// It comes after so many steps.
    edit: Option<(Edit, usize)>,
}

impl Step {
    /// The subjects that it adds or deletes.
    fn subjects(self, night: usize) -> Subjects {
        let names = match self {
            Replace => "al ann".to_owned(),
            Add => "ben cy".to_owned(),
            AddQuads => "ben di".to_owned(),
            AddWithId => "cy eve".to_owned(),
            Patch | PatchQuads => "ann ben".to_owned(),
            AddTonight => format!("ann new{night}"),
            AddQuadsTonightWithId => format!("ben quad{night}"),
            PatchTonight => ["al ben", "cy", "di"][night].to_owned(),
            DeleteSubject => "cy".to_owned(),
            CopyAndMoveIn => "moved".to_owned(),
            Drop | DeleteWhere | MoveAway => String::new(),
        };
        names.split_whitespace().map(str::to_owned).collect()
    }

    fn apply(self, night: usize, graph: &mut Subjects) {
        let subjects = self.subjects(night);
        match self {
            Replace | Drop | MoveAway | CopyAndMoveIn => *graph = subjects,
            Patch | PatchQuads | PatchTonight | DeleteSubject => graph.retain(|it| !subjects.contains(it)),
            DeleteWhere => graph.retain(|it| it == "cy"),
            _ => graph.extend(subjects),
        }
    }
}

/// Each case has a graph and a predicate of its own.
struct Scene<'a> {
    site: &'a Site,
    /// The option for the curator's token.
    curator: &'a str,
    name: String,
}

impl Scene<'_> {
    fn rows(&self, subjects: &Subjects, verb: &str, graph: &str) -> String {
        subjects.iter().map(|it| format!("{verb}<x:{it}> <x:in> <x:{}> {graph} .\n", self.name)).collect()
    }

    fn file(&self, name: &str, text: &str) -> String {
        let path = self.site.directory().join(name);
        std::fs::write(&path, text).unwrap();
        path.display().to_string()
    }

    fn live(&self) -> Subjects {
        self.site.ok("run", "");
        let found = self.site.select("", &format!("GRAPH :{} {{ ?x :in ?o }}", self.name));
        found.split_whitespace().map(str::to_owned).collect()
    }

    /// What a command prints, or why it was refused.
    fn attempt(&self, words: &str, last: &str) -> Result<String, String> {
        let output = self.site.command(&arguments(words, last)).output().unwrap();
        let [printed, said] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        print!("{said}{printed}");
        let has_way_out =
            ["--again", "a new --id", "repeat the job", "update"].iter().any(|it| said.contains(it));
        assert!(output.status.success() || has_way_out, "{words} {last}: {said}");
        if output.status.success() { Ok(printed) } else { Err(said) }
    }

    fn take(&self, step: Step, night: usize, draft: &str) -> Result<String, String> {
        let (name, subjects) = (&self.name, step.subjects(night));
        let (graph, option) = (format!("<x:{name}>"), format!("--graph x:{name}"));
        let ingest = |options: &str, ending: &str, text: String| {
            self.attempt(
                &format!("ingest {draft} {options}"),
                &self.file(&format!("{step:?}.{ending}"), &text),
            )
        };
        let update = |text: String| self.attempt(&format!("update {draft}"), &format!("{PREFIXES}{text}"));
        let rows = |verb, graph| self.rows(&subjects, verb, graph);
        match step {
            Replace => {
                ingest(&format!("{option} --replace"), "nt", rows("", "") + "_:b <x:is> <x:blank> .\n")
            }
            Add | AddTonight => ingest(&option, "nt", rows("", "")),
            AddWithId => ingest(&format!("{option} --id {name}"), "nt", rows("", "")),
            AddQuads => ingest("", "nq", rows("", &graph)),
            AddQuadsTonightWithId => ingest(&format!("--id {name}-{night}"), "nq", rows("", &graph)),
            Patch | PatchTonight => ingest(&option, "rdfp", rows("D ", "")),
            PatchQuads => ingest("", "rdfp", rows("D ", &graph)),
            Drop => update(format!("DROP SILENT GRAPH {graph}")),
            DeleteWhere => update(format!(
                "WITH {graph} DELETE {{ ?s :in ?o }} WHERE {{ ?s :in ?o FILTER (?s != :cy) }}"
            )),
            DeleteSubject => update(format!("DELETE WHERE {{ GRAPH {graph} {{ :cy ?p ?o }} }}")),
            MoveAway => update(format!("MOVE SILENT {graph} TO :{name}-away")),
            CopyAndMoveIn => update(format!(
                "INSERT DATA {{ GRAPH :{name}-new {{ {} }} }}; COPY SILENT {graph} TO :{name}-old; MOVE :{name}-new TO {graph}",
                rows("", "")
            )),
        }
    }

    /// Gives what the edit has removed, and what it has added.
    fn edit(&self, edit: Edit, batch: &str) -> [Subjects; 2] {
        let (Self { site, curator, name }, before) = (self, self.live());
        let rows = |subject: &str| self.rows(&[subject.to_owned()].into(), "", "");
        match edit {
            Edit::Delete(subject) => site.update(curator, &format!("DELETE DATA {{ {} }}", rows(subject))),
            Edit::DeleteAndPurge(subject) => {
                self.edit(Edit::Delete(subject), batch);
                site.ok("admin purge", "")
            }
            Edit::Insert => {
                site.update(curator, &format!("INSERT DATA {{ GRAPH :{name} {{ {} }} }}", rows("edit")))
            }
            Edit::Drop => site.update(curator, &format!("DROP SILENT GRAPH :{name}")),
            Edit::Replace => site.ok(
                &format!("ingest {curator} --replace --graph x:{name}"),
                &self.file("edit.nt", &rows("edit")),
            ),
            Edit::Withdraw => site.ok(&format!("withdraw {curator}"), batch),
            Edit::Put => {
                let (bearer, url) =
                    (curator.replace("--token", "Bearer"), site.url(0, &format!("/store?graph=x:{name}")));
                let headers = [("content-type", "text/turtle"), ("authorization", &bearer)];
                let headers = &headers[..if curator.is_empty() { 1 } else { 2 }];
                let answer = retried(|| request("PUT", &url, headers, rows("edit").as_bytes()));
                assert!(answer.status < 300, "{answer:?}");
                String::new()
            }
        };
        let after = self.live();
        // What a withdrawal brings back is for the job to replace.
        [&before - &after, if edit == Edit::Withdraw { Subjects::new() } else { &after - &before }]
    }

    /// Checks three nights, of which the last has the edit, unless one is refused.
    fn check(&self, case @ Case { steps, is_drafted, edit }: &Case) -> Result<(), String> {
        println!("{case:?}");
        let draft = if *is_drafted { format!("--draft {}", self.name) } else { String::new() };
        let (mut model, mut batch) = (Subjects::new(), String::new());
        for night in 0..3 {
            let (mut edited, yesterdays) = (None, batch.clone());
            for at in 0..=steps.len() {
                if let Some((edit, _)) = edit.filter(|it| (night, at) == (2, it.1)) {
                    edited = Some(self.edit(edit, &yesterdays));
                }
                let Some(&step) = steps.get(at) else { break };
                let printed = self.take(step, night, &draft)?;
                if UNCHANGED.contains(&step) {
                    batch = printed.split("as batch ").nth(1).unwrap().split(',').next().unwrap().to_owned();
                }
                step.apply(night, &mut model);
            }
            if *is_drafted {
                self.attempt("draft publish", &self.name)?;
            }
            let live = self.live();
            let Some([mut removed, mut added]) = edited else {
                assert_eq!(live, model, "night {night} of {case:?}");
                continue;
            };
            // The job's other steps do what they say.
            for step in steps.iter().filter(|it| !UNCHANGED.contains(it)) {
                removed = &removed - &step.subjects(night);
                let mut left = added.clone();
                step.apply(night, &mut left);
                added = &added & &left;
            }
            assert!(live.is_disjoint(&removed) && live.is_superset(&added), "{case:?} leaves {live:?}");
        }
        Ok(())
    }
}

/// The outcome of each case.
fn outcomes((site, curator): (Site, String), cases: &[Case]) -> Vec<Result<(), String>> {
    let check = |(number, case)| {
        let scene = Scene { site: &site, curator: &curator, name: format!("case{number}x") };
        let outcome = scene.check(case);
        if site.ok("draft list", "").contains(&scene.name) {
            site.ok("draft discard", &scene.name);
        }
        outcome
    };
    cases.iter().enumerate().map(check).collect()
}

fn case(steps: &[Step], is_drafted: bool, edit: Option<(Edit, usize)>) -> Case {
    Case { steps: steps.to_vec(), is_drafted, edit }
}

/// Checks the seeds' slices of all jobs with these `edits`.
fn check_all(edits: &[Option<Edit>]) {
    let (all, mut jobs) = ([&UNCHANGED[..], &CHANGED, &UPDATES].concat(), vec![Vec::new()]);
    for length in 0..3 {
        for job in jobs.clone().iter().filter(|it| it.len() == length) {
            jobs.extend(all.iter().filter(|it| !job.contains(*it)).map(|it| [&job[..], &[*it]].concat()));
        }
    }
    let mut cases = Vec::new();
    for job in jobs.iter().filter(|job| job.iter().any(|it| UNCHANGED.contains(it))) {
        for (edit, is_drafted) in edits.iter().flat_map(|it| [(it, false), (it, true)]) {
            let points = if edit.is_some() { job.len() + usize::from(is_drafted) } else { 1 };
            cases.extend((0..points).map(|at| case(job, is_drafted, edit.map(|it| (it, at)))));
        }
    }
    fastrand::Rng::with_seed(0).shuffle(&mut cases);
    for slice in seeds().filter_map(|seed| cases.chunks(CASES_PER_SEED).nth(seed as usize)) {
        outcomes(Site::with_a_job(), slice);
    }
}

#[test]
fn a_job_that_succeeds_leaves_what_its_steps_say() {
    check_all(&[None]);
}

#[test]
fn a_job_that_succeeds_has_undone_no_edit() {
    use Edit::*;
    check_all(
        &[
            Delete("al"),
            Delete("ben"),
            Delete("cy"),
            DeleteAndPurge("ben"),
            Insert,
            Put,
            Edit::Drop,
            Edit::Replace,
            Withdraw,
        ]
        .map(Some),
    );
}

#[test]
fn no_step_of_a_job_is_taken_for_an_edit() {
    let jobs: [&[Step]; 6] = [
        &[DeleteWhere, DeleteSubject, Add],
        &[AddTonight, PatchQuads],
        &[Replace, AddQuadsTonightWithId],
        &[CopyAndMoveIn, Replace],
        &[DeleteWhere, Add],
        &[Drop, AddWithId],
    ];
    let cases = jobs.map(|job| case(job, false, None));
    outcomes(Site::with_a_job(), &cases);
    outcomes((Site::start(1), String::new()), &cases);
}

#[test]
fn a_draft_that_repeats_its_files_conflicts_with_live_changes() {
    let edits = [
        (Edit::Delete("al"), 2),
        (Edit::Delete("ben"), 1),
        (Edit::DeleteAndPurge("ben"), 2),
        (Edit::Put, 2),
        (Edit::Withdraw, 2),
    ];
    let cases = edits.map(|edit| case(&[Replace, Add], true, Some(edit)));
    for outcome in outcomes(Site::with_a_job(), &cases) {
        assert!(outcome.unwrap_err().contains("repeats a file that has not changed"));
    }
}

#[test]
fn the_usual_jobs_are_not_refused() {
    let jobs: [&[Step]; 4] =
        [&[Replace, AddTonight], &[Replace, AddWithId], &[Drop, Add, Patch], &[Replace, MoveAway]];
    let mut cases = Vec::from_iter(jobs.iter().flat_map(|job| [false, true].map(|it| case(job, it, None))));
    cases.extend(
        [Edit::Delete("al"), Edit::Insert, Edit::Put].map(|it| case(&[Replace], true, Some((it, 0)))),
    );
    cases.push(case(&[Replace], true, Some((Edit::Delete("al"), 1))));
    for site in [Site::with_a_job(), (Site::start(1), String::new())] {
        outcomes(site, &cases)
            .into_iter()
            .zip(&cases)
            .for_each(|(it, case)| assert_eq!(it, Ok(()), "{case:?}"));
    }
}

/// Its patch may as well be a correction by hand, which no later step would repeat.
#[test]
fn a_job_that_patches_its_own_replacement_is_told_what_to_do() {
    let cases = [false, true].map(|is_drafted| case(&[Replace, Patch], is_drafted, None));
    assert_eq!(outcomes((Site::start(1), String::new()), &cases), [Ok(()), Ok(())]);
    for outcome in outcomes(Site::with_a_job(), &cases) {
        assert!(outcome.unwrap_err().contains("a token of another name"));
    }
}
