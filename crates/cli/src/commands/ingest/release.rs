//! `ingest --replace`: a release of an ontology, with its imports.
//!
//! The imports that have changed are sent first, and the cluster holds them until it saves them together with the file itself. Last, the
//! imports that the release no longer has are [emptied](super::dropped). The same command finishes any of these steps.

use tessera_api::{Batch, BatchKind, Delivery, Part};
use tessera_client::{Saved, Target};

use super::dropped::{dropped_imports, latest};
use super::ids::Choice;
use super::{Ingest, Upload, is_same_content, until_undisturbed};
use crate::exit::bad_input;
use crate::parallel::in_parallel;

/// The imports that are to replace their graphs, or have.
type Plan<'a> = Vec<(&'a Upload, Choice)>;

impl Ingest {
    pub(super) fn save_release(&self) -> anyhow::Result<()> {
        let mut is_new = false;
        until_undisturbed(|| self.try_release(&mut is_new))
    }

    /// Says whether it is done. The release `is_new` if any try has found it unsaved.
    fn try_release(&self, is_new: &mut bool) -> anyhow::Result<bool> {
        let (file, imports) = self.uploads.split_last().expect("a replacement is of one file");
        let choice = self.choose_id(file)?;
        let release = choice.id();
        self.check_not_withdrawn(file, release)?;
        if matches!(choice, Choice::InForce(_)) && !*is_new {
            self.unchanged_release.get_or_init(|| release.to_owned());
        }
        let (plan, is_saved) = (self.plan(file, imports)?, self.client.batch(release)?.is_some());
        let mut due =
            Vec::from_iter(plan.iter().filter(|it| matches!(it.1, Choice::Send(..))).map(|it| it.0));
        *is_new |= !is_saved;
        match is_saved {
            true if *is_new => {}
            true => due.iter().try_for_each(|import| self.check_no_mixing(file, release, import))?,
            false => due.push(file),
        }
        let drops_imports = self.args.imports.are_followed_in(&file.path);
        if !self.args.force {
            let replacements = if drops_imports { self.client.replacements()? } else { Vec::new() };
            self.check_tenths(
                file,
                &due,
                &Vec::from_iter(dropped_imports(&replacements, file, false).into_keys()),
            )?;
            self.check_holds_no_missing_import(file)?;
        }

        let saved = self.save_together(&plan, (file, &choice))?;
        // Until now no record has told other commands that the imports in force are needed.
        if !is_saved && self.has_lost_import(file, &saved, &plan)? {
            return Ok(false);
        }
        if drops_imports {
            self.empty_dropped_imports(file, release)?;
        }
        Ok(true)
    }

    pub(super) fn delivery(&self, part: Part, release: Option<&str>) -> Delivery {
        Delivery { part, release: release.map(str::to_owned), tenth: !self.args.force, ..Delivery::default() }
    }

    /// It leaves out any import that the user has loaded into its graph already, and fails if a graph holds something else of theirs.
    fn plan<'a>(&self, file: &Upload, imports: &'a [Upload]) -> anyhow::Result<Plan<'a>> {
        let mut plan = Vec::new();
        for import in imports {
            let Some(graph) = import.named_graph().filter(|graph| Some(*graph) != file.named_graph()) else {
                return Err(refusal(
                    import,
                    "which is no graph of its own. Pass --no-imports, or another --graph",
                ));
            };
            let by_hand = self.client.holdings(graph, true)?.by_hand;
            if let Some(id) = &by_hand
                && latest(&self.client.replacements()?)
                    .get(&Some(graph))
                    .is_some_and(|it| it.batch.batch == *id)
                && is_same_content(self.send(import, id, None))?
            {
                self.progress
                    .line(format!("<{graph}> was loaded from the same file by hand, and stays as it is"));
                continue;
            }
            match (self.choose_id(import)?, by_hand) {
                (Choice::Send(..), Some(id)) => return Err(taken(import, &id)),
                (choice, _) => plan.push((import, choice)),
            }
        }
        Ok(plan)
    }

    /// Saves all the files that are due, or none, and gives the batch of the `release`.
    fn save_together(&self, plan: &Plan<'_>, release: (&Upload, &Choice)) -> anyhow::Result<Batch> {
        let all = Vec::from_iter(plan.iter().map(|(import, choice)| (*import, choice)).chain([release]));
        let send = |(upload, choice): (&Upload, &Choice), hold, with| {
            let delivery = match upload.is_import {
                true => self.delivery(Part::Import, Some(release.1.id())),
                false => self.delivery(Part::Own, None),
            };
            let target = Target {
                delivery: Some(&delivery),
                repeats: choice.repeats(),
                hold,
                with,
                ..self.target(upload, choice.id())
            };
            self.send_to(target, upload, self.args.skip_bad_lines && self.has_lines(upload)?)
        };
        let mut held = Vec::from_iter(all.iter().copied().filter(|it| matches!(it.1, Choice::Send(..))));
        let (last, ticket) = (held.pop(), fastrand::u64(..));
        in_parallel(&held, self.args.jobs, |import| send(*import, Some(ticket), None).map(drop))?;
        let with = (!held.is_empty()).then_some((ticket, held.len()));
        let (mut sent, mut batch) = (last.map(|last| send(last, None, with)).transpose()?, None);
        for (upload, choice) in all {
            let saved = match sent.take_if(|it| it.batch.batch == choice.id()) {
                Some(saved) => saved,
                None if matches!(choice, Choice::Send(..)) => {
                    Saved { already: false, ..self.confirm(upload, choice.id())? }
                }
                None => self.pass_over(upload, choice.id())?,
            };
            self.report(upload, &saved)?;
            batch = Some(saved.batch);
        }
        Ok(batch.expect("the release comes last"))
    }

    /// For an `import` that is due, though the `release` has been saved.
    fn check_no_mixing(&self, file: &Upload, release: &str, import: &Upload) -> anyhow::Result<()> {
        let name = import.path.display();
        if file.id.is_some() {
            return Err(bad_input(format!(
                "batch {release} was saved before, and {name} is not what its graph holds now. Give a new --id"
            )));
        }
        let last = self
            .client
            .batches_beginning(self.derived_id(import)?)?
            .into_iter()
            .max_by_key(|it| it.batch.sequence);
        match last
            .filter(|it| it.withdrawn.is_some() && it.source.release() == Some(release) && !self.args.again)
        {
            Some(last) => Err(bad_input(format!(
                "{name}: its batch {} has been withdrawn. To have its triples back, pass --again",
                last.batch.batch
            ))),
            None => Ok(()),
        }
    }

    /// Without `--replace`, imports are added to the file's own graph. The first replacement moves them out, and would lose one that is not found.
    fn check_holds_no_missing_import(&self, file: &Upload) -> anyhow::Result<()> {
        let Some(missing) = file.missing_imports.first() else { return Ok(()) };
        if latest(&self.client.replacements()?).contains_key(&file.named_graph()) {
            return Ok(());
        }
        let mut added = self.client.batches(usize::MAX)?;
        added.retain(|it| {
            it.source.kind == BatchKind::Add
                && it.withdrawn.is_none()
                && it.source.graph.as_deref() == file.named_graph()
        });
        if added.len() < 2 {
            return Ok(());
        }
        Err(bad_input(format!(
            "{}: its import <{missing}> is not found, and may be one of the files that were added to its graph. \
             Supply it, or pass --force to replace them all the same",
            file.path.display()
        )))
    }

    /// Whether the release that was `saved` is in force, but the graph of an import has been emptied, or replaced before it.
    fn has_lost_import(&self, file: &Upload, saved: &Batch, plan: &Plan<'_>) -> anyhow::Result<bool> {
        let replacements = if plan.is_empty() { Vec::new() } else { self.client.replacements()? };
        let latest = latest(&replacements);
        let Some(own) = latest.get(&file.named_graph()).filter(|it| it.batch.batch == saved.batch) else {
            return Ok(false);
        };
        Ok(plan.iter().any(|(import, choice)| {
            latest.get(&import.named_graph()).is_none_or(|now| {
                now.batch.batch != choice.id()
                    && (now.batch.triples == 0 || now.batch.sequence < own.batch.sequence)
            })
        }))
    }
}

fn taken(import: &Upload, id: &str) -> anyhow::Error {
    let adder = if id.is_empty() { "somebody else".into() } else { format!("batch {id}") };
    let advice = format!(
        "to which {adder} has added. Keep those triples in a graph of your own, and then empty this one or withdraw that batch. \
         To replace them, first ingest this file yourself with that --graph and --replace. Otherwise pass --no-imports"
    );
    refusal(import, &advice)
}

fn refusal(Upload { path, graph, .. }: &Upload, why: &str) -> anyhow::Error {
    bad_input(format!(
        "{}: as an import it would replace <{}>, {why}",
        path.display(),
        graph.as_deref().unwrap_or_default()
    ))
}
