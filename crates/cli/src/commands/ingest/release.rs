//! `ingest --replace`: the files of a release, with their imports. A release that is the head already changes nothing.
//!
//! The imports that have changed are sent first, and the cluster holds them until it saves them together with the file itself. Last, the
//! imports that the release no longer has are [emptied](super::dropped). The same command finishes any of these steps.

use tessera_api::{Batch, BatchKind, Delivery, Part};
use tessera_client::{Saved, Target};

use super::dropped::{dropped_imports, latest, still_imports};
use super::ids::number_of;
use super::repeat::read_otherwise;
use super::send::status_of;
use super::{Ingest, Upload};
use crate::exit::bad_input;
use crate::parallel::in_parallel;

/// How often a release is judged anew, because a fault or another command has come between its steps.
const TRIES_MAX: usize = 20;

pub(super) enum Choice {
    /// Under this id, and only after the head with that one.
    Send(String, Option<String>),
    /// The files are the head, which has this id.
    Unchanged(String),
}

impl Choice {
    fn id(&self) -> &str {
        let (Self::Send(id, _) | Self::Unchanged(id)) = self;
        id
    }
}

/// The imports that are to replace their graphs, or have.
type Plan<'a> = Vec<(&'a Upload, Choice)>;

impl Ingest {
    pub(super) fn save_release(&self) -> anyhow::Result<()> {
        let mut is_new = false;
        for _ in 0..TRIES_MAX {
            match self.try_release(&mut is_new) {
                Ok(false) => {}
                outcome if status_of(&outcome) == Some(412) => {}
                outcome => return outcome.map(drop),
            }
        }
        anyhow::bail!(
            "other commands keep changing the graphs of a file or its imports. Run this one again, after `tessera run`"
        )
    }

    /// Refuses an id whose release is no longer the head.
    pub(super) fn choose(&self, upload: &Upload) -> anyhow::Result<Choice> {
        let (first, saved) = (self.first_id(upload)?, self.saved_batches(upload)?);
        let source = self.client.sources(Some(upload.graph_iri()))?.pop();
        // Only the nodes know what a mixed head has, and whether the filter would still leave out the same rows.
        let must_compare = source.as_ref().is_some_and(|it| {
            it.mixed || ((it.unclear > 0 || it.head.batch.left_out.is_some()) && !upload.is_import)
        });
        let head = source.map(|it| it.head.batch.batch);
        // A derived id leaves no record if nothing changes, so nothing else would stop a late try.
        let parent = head.clone().filter(|_| upload.id.is_none() && !upload.is_import);
        match head.filter(|id| saved.iter().any(|it| it.batch.batch == *id)) {
            None if upload.id.is_some() && saved.iter().any(|it| it.source.kind == BatchKind::Replace) => {
                Err(bad_input(format!(
                    "{}: batch {first} was saved before, and has since been replaced, dropped or withdrawn. To go back, give a new --id or --release",
                    upload.title()
                )))
            }
            Some(head) if upload.id.is_none() && !self.args.again && !must_compare => {
                if self.may_read_otherwise(upload)? && !self.is_saved_as(upload, &head)? {
                    return Err(read_otherwise(upload, &head));
                }
                Ok(Choice::Unchanged(head))
            }
            _ => Ok(Choice::Send(self.next_id(upload, &saved)?, parent)),
        }
    }

    /// Under a used id a file takes no effect, and the cluster only compares it.
    fn is_saved_as(&self, upload: &Upload, id: &str) -> anyhow::Result<bool> {
        let outcome = self.send_either_way(upload, self.target(upload, id));
        if status_of(&outcome) == Some(409) { Ok(false) } else { outcome.map(|_| true) }
    }

    /// Says whether it is done. The release `is_new` if any try has found it unsaved.
    fn try_release(&self, is_new: &mut bool) -> anyhow::Result<bool> {
        let (file, imports) = self.uploads.split_last().expect("the release comes last");
        let choice = self.choose(file)?;
        let (release, is_saved) = (choice.id(), self.client.batch(choice.id())?.is_some());
        let plan = self.plan(file, imports, is_saved && !*is_new)?;
        let mut due =
            Vec::from_iter(plan.iter().filter(|it| matches!(it.1, Choice::Send(..))).map(|it| it.0));
        *is_new |= !is_saved;
        if let (Some(import), Some(_), false) = (due.first(), &file.id, *is_new) {
            return Err(bad_input(format!(
                "batch {release} was saved before, and {} is not what its graph holds now. Give a new --id",
                import.title()
            )));
        }
        due.extend((!is_saved).then_some(file));
        let drops_imports = file.files.iter().all(|it| self.args.imports.are_followed_in(&it.path));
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
            self.empty_dropped_imports(file, &saved.batch)?;
        }
        Ok(true)
    }

    pub(super) fn delivery(&self, part: Part, release: Option<&str>) -> Delivery {
        Delivery { part, release: release.map(str::to_owned), tenth: !self.args.force, ..Delivery::default() }
    }

    /// It leaves out any import that the user has loaded into its graph already, and fails if a graph holds something else of theirs.
    fn plan<'a>(&self, file: &Upload, imports: &'a [Upload], is_unchanged: bool) -> anyhow::Result<Plan<'a>> {
        let mut plan = Vec::new();
        for import in imports {
            let Some(graph) = import.named_graph().filter(|graph| Some(*graph) != file.named_graph()) else {
                return Err(refusal(
                    import,
                    "which is no graph of its own. Pass --no-imports, or another --graph",
                ));
            };
            let by_hand = self.client.holdings(graph, true)?.by_hand;
            // The rows may be an earlier release's, since a later one is stored as a difference.
            if by_hand.is_some()
                && let Some(head) = latest(&self.client.replacements()?).get(&Some(graph))
                && head.source.part(&head.batch.batch) == Part::Own
                && self.is_saved_as(import, &head.batch.batch)?
            {
                self.progress
                    .line(format!("<{graph}> was loaded from the same file by hand, and stays as it is"));
                continue;
            }
            match (self.choose(import)?, by_hand) {
                (Choice::Send(..), _) if is_unchanged && self.has_edition_of_another(file, import)? => {}
                (Choice::Send(..), Some(id)) => return Err(taken(import, &id)),
                (choice, _) => plan.push((import, choice)),
            }
        }
        Ok(plan)
    }

    /// Two ontologies may each have their own edition of an `import`, and must not take turns while neither changes.
    fn has_edition_of_another(&self, file: &Upload, import: &Upload) -> anyhow::Result<bool> {
        let (replacements, first) = (self.client.replacements()?, self.first_id(import)?);
        let release = self.head_of(import)?.and_then(|it| it.source.delivery?.release);
        let other = replacements.iter().find(|it| Some(&it.batch.batch) == release.as_ref());
        Ok(replacements
            .iter()
            .any(|it| number_of(&it.batch.batch, first).is_some() && it.withdrawn.is_none())
            && other.map(|it| it.source.graph.as_deref()).is_some_and(|graph| {
                graph != file.named_graph() && still_imports(&replacements, graph, import)
            }))
    }

    /// Saves all the files that are due, or none, and gives the batch of the `release`.
    fn save_together(&self, plan: &Plan<'_>, release: (&Upload, &Choice)) -> anyhow::Result<Batch> {
        let all = Vec::from_iter(plan.iter().map(|(import, choice)| (*import, choice)).chain([release]));
        let send = |(upload, choice): (&Upload, &Choice), hold, with| {
            let delivery = match upload.is_import {
                true => self.delivery(Part::Import, Some(release.1.id())),
                false => {
                    Delivery { files: Some(upload.files.len() as u32), ..self.delivery(Part::Own, None) }
                }
            };
            let parent = if let Choice::Send(_, parent) = choice { parent.as_deref() } else { None };
            let target =
                Target { delivery: Some(&delivery), hold, with, parent, ..self.target(upload, choice.id()) };
            self.send(upload, target, None)
        };
        let mut held = Vec::from_iter(all.iter().copied().filter(|it| matches!(it.1, Choice::Send(..))));
        let (last, ticket) = (held.pop(), fastrand::u64(..));
        in_parallel(&held, self.args.jobs, |import| send(*import, Some(ticket), None).map(drop))?;
        let with = (!held.is_empty()).then_some((ticket, held.len()));
        let (mut sent, mut batch) =
            (last.map(|last| send(last, None, with).map(|it| (last.0.position, it))).transpose()?, None);
        for (upload, choice) in all {
            let saved = match sent.take_if(|it| it.0 == upload.position) {
                Some((_, saved)) => saved,
                None if matches!(choice, Choice::Send(..)) => {
                    Saved { already: false, ..self.confirm(upload, choice.id())? }
                }
                None => self.pass_over(upload, choice.id())?,
            };
            if saved.already && !self.client.undone_by(&saved.batch.batch, 1)?.is_empty() {
                let advice = "has not changed, so any edits of its graph stay. To end them, pass --again";
                self.progress.line(format!("{} {advice}", upload.title()));
            }
            self.report(upload, &saved)?;
            batch = Some(saved.batch);
        }
        Ok(batch.expect("the release comes last"))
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
            file.title()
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

fn refusal(Upload { name: path, graph, .. }: &Upload, why: &str) -> anyhow::Error {
    bad_input(format!(
        "{}: as an import it would replace <{}>, {why}",
        path.display(),
        graph.as_deref().unwrap_or_default()
    ))
}
