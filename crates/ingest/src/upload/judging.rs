//! Judges the leads of the [sieve](crate::sieve), once all rows of a write have come, beside what the cluster has around them.
//!
//! A release loses what is an erased person's, and its commit blocks the new records. It is refused if a node is unsettled. An edit is
//! refused wherever a release would lose rows, block something, or be refused.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tessera_node::Error;
use tessera_rdf::{Chunk, Kind, UNNAMED_GRAPH};
use tessera_writes::belonging::{Asker, Belonging, Class, Doubt, Going, Origin, Verdict, Wants};
use tokio::task::spawn_blocking;

use super::UploadState;
use crate::filter::Scope;
use crate::remembering::forms_of;
use crate::sieve::{Beside, Corrections, Pass, Recognition, Sieve, edit_refusal, unsettled_refusal};
use crate::{Graphs, NewBatch, Uploads};

/// A write that needs more passes than this probably has a long list of blank nodes, whose cells lie in many chunks.
const DEPTH_MAX: usize = 6;

/// What matters here of a release's request.
#[derive(Clone)]
pub(super) struct Judged {
    /// Its IRI.
    source: String,
    is_whole: bool,
    keeps_edits: bool,
    /// Whether unsettled nodes lose only their links.
    is_forced: bool,
}

impl Judged {
    pub fn of(new: &NewBatch) -> Self {
        Self {
            source: new.graph.as_deref().unwrap_or(UNNAMED_GRAPH).to_owned(),
            is_whole: !new.intent.is_patch,
            keeps_edits: !new.intent.resets,
            is_forced: !new.delivery.tenth,
        }
    }
}

/// How far one write has been judged.
#[derive(Default)]
pub(crate) struct Judging(Option<Box<Rounds>>);

#[derive(Default)]
struct Rounds {
    belonging: Belonging,
    /// What the write has been asked for, and what the cluster has.
    asked: [Wants; 2],
    /// The blank nodes that the cluster has given. It has none of the write's.
    labels: HashSet<Vec<u8>>,
    /// The IRIs of those that have had leads.
    graphs: BTreeSet<String>,
    corrections: Corrections,
    recognition: Recognition,
    /// Whether the next leads are whole structures, which may be corrected ones.
    is_recognising: bool,
    /// The IRIs of the graphs whose head the write replaces.
    replaced: BTreeSet<String>,
    passes: usize,
    has_ended: bool,
}

/// What comes after a round.
enum Next {
    Pass(Pass),
    Look(Wants),
    End(Outcome),
}

#[derive(Default)]
struct Outcome {
    going: Going,
    lists: Vec<(String, String)>,
    refusal: Option<String>,
}

/// What a round needs of the upload.
#[derive(Clone)]
struct Context {
    sieve: Arc<Sieve>,
    release: Option<Judged>,
    writable: Graphs,
    /// Whether it only refills a batch that was judged when it was saved.
    is_refill: bool,
}

impl Uploads {
    /// The pass that is to be made over all chunks next. What that finds must be in the upload's sieve before the next call.
    pub(crate) async fn next_pass(
        &self,
        state: &UploadState,
        judging: &mut Judging,
    ) -> Result<Option<Pass>, Error> {
        let Some(sieve) = state.sieve().cloned() else { return Ok(None) };
        let (mut leads, mut beside) = (sieve.take_leads(), Beside::new());
        let mut rounds = match judging.0.take() {
            Some(rounds) if rounds.has_ended => return Ok(None),
            Some(rounds) => rounds,
            None if leads.is_empty() => return Ok(None),
            None => Box::pin(self.first_round(state, &sieve)).await?,
        };
        let (release, writable) = (state.judged.clone(), state.writable.clone());
        let context = Context { sieve, release, writable, is_refill: !state.is_new() };
        let pass = loop {
            let (context, rows) =
                (context.clone(), (std::mem::take(&mut leads), std::mem::take(&mut beside)));
            let next;
            (next, rounds) = spawn_blocking(move || (rounds.go_on(&context, rows), rounds))
                .await
                .map_err(Error::internal)?;
            match next? {
                Next::Pass(pass) => break Some(pass),
                Next::Look(wants) => {
                    beside = Box::pin(self.rows_beside(wants, state.draft.as_deref())).await?
                }
                Next::End(Outcome { refusal: Some(refusal), .. }) => {
                    state.has_blocked_term.store(true, Relaxed);
                    if state.judged.is_none() {
                        return Err(Error::bad_input(refusal));
                    }
                    self.node.counters.unsettled_releases.add(1);
                    return Err(Error::Conflict(refusal));
                }
                Next::End(Outcome { going, lists, .. }) => {
                    (*state.blocks.lock(), rounds.has_ended) = (lists, true);
                    break (!going.is_empty()).then_some(Pass::Remove(going));
                }
            }
        };
        judging.0 = Some(rounds);
        Ok(pass)
    }

    async fn first_round(&self, state: &UploadState, sieve: &Sieve) -> Result<Box<Rounds>, Error> {
        let mut rounds = Box::<Rounds>::default();
        let Some(Judged { source, is_whole, keeps_edits, .. }) = &state.judged else { return Ok(rounds) };
        let (catalog, draft) = (self.node.consensus.local(), state.draft.as_deref());
        let Some((_, head)) = self.head_of(&catalog, draft, Some(source)).await? else {
            rounds.replaced.insert(source.clone());
            return Ok(rounds);
        };
        if *keeps_edits {
            rounds.corrections = Corrections::of(self, (&catalog, draft), source, &sieve.view).await?;
        }
        if *keeps_edits && state.meaning.is_compared {
            rounds.recognition = Recognition::new(forms_of(&self.sources(&catalog, draft).await?, source)?);
        }
        rounds.replaced.extend(head.source.graphs_of_quads().chain([source]).filter(|_| *is_whole).cloned());
        Ok(rounds)
    }
}

impl Rounds {
    /// Takes further `leads` of the write, and rows that are `beside` it.
    fn go_on(&mut self, context: &Context, (leads, beside): (Vec<Chunk>, Beside)) -> Result<Next, Error> {
        if self.graphs.is_empty() {
            self.recognition.note_stopped(&context.sieve, &leads);
        }
        if std::mem::take(&mut self.is_recognising) {
            self.recognition.take(&leads)?;
            self.belonging.forget(|it| self.recognition.labels().contains_key(it));
            self.labels.extend(self.recognition.labels().values().cloned());
        }
        let leads = leads.into_iter().map(|it| self.recognition.as_they_hold(&context.sieve, it)).collect();
        for rows in self.corrections.unmasked(leads) {
            self.graphs.extend(rows.changes().map(|it| rows.graph_iri(it.1).into_owned()));
            self.belonging.add(&rows, |_| Some(Origin::Write));
        }
        let ends_edits = context.release.as_ref().is_some_and(|it| !it.keeps_edits);
        for (rows, is_released) in beside {
            self.labels
                .extend(rows.terms.iter().filter(|it| Kind::of(it) == Kind::Blank).map(<[u8]>::to_vec));
            self.belonging.add(&rows, |graph| {
                match (is_released || ends_edits) && self.replaced.contains(graph) {
                    true => Some(Origin::Replaced),
                    // A refusal must not tell a confined sender what other graphs have.
                    false => context.writable.has(Some(graph)).then_some(Origin::Beside),
                }
            });
        }
        context.sieve.check_size(self.belonging.bytes())?;
        let known = context.sieve.view.within(self.graphs.iter().map(String::as_str));
        let verdict = self.belonging.judge(&known, Asker::Write);
        let own = verdict.wants.beyond(&mut self.asked[0], |it| !self.labels.contains(it));
        if !own.is_empty() {
            self.passes += 1;
            return Ok(Next::Pass(Pass::Pick { wants: own, is_deep: self.passes > DEPTH_MAX }));
        }
        let others = verdict
            .wants
            .beyond(&mut self.asked[1], |it| Kind::of(it) != Kind::Blank || self.labels.contains(it));
        if !others.is_empty() {
            return Ok(Next::Look(others));
        }
        let sought = self.recognition.sought(&known, &verdict, |it| !self.labels.contains(it));
        self.is_recognising = sought.is_some();
        Ok(sought
            .map_or_else(|| Next::End(self.outcome(context, &verdict)), |it| Next::Pass(Pass::Recognise(it))))
    }

    fn outcome(&self, context: &Context, Verdict { theirs, unsettled, .. }: &Verdict<'_>) -> Outcome {
        let Context { sieve, release, writable, is_refill } = context;
        let is_forced = release.as_ref().is_some_and(|it| it.is_forced);
        let stopping = unsettled.iter().filter(|it| !is_refill && (!is_forced || it.doubt == Doubt::Blocked));
        let mut stopping = Vec::from_iter(stopping);
        stopping.dedup_by_key(|it| it.term);
        let refusal = match theirs.first().filter(|_| release.is_none()) {
            Some(finding) => Some(edit_refusal(finding.term, false)),
            None => (!stopping.is_empty())
                .then(|| unsettled_refusal(&stopping, writable.is_all(), release.is_some())),
        };
        let (Some(release), None) = (release, &refusal) else {
            return Outcome { refusal, ..Outcome::default() };
        };
        let new = theirs.iter().filter(|it| it.class == Class::Record && Kind::of(it.term) == Kind::Iri);
        let count = |terms: BTreeSet<&[u8]>| terms.len() as u64;
        sieve.note_verdict(
            count(new.map(|it| it.term).collect()),
            count(unsettled.iter().map(|it| it.term).collect()),
        );
        let view = &sieve.view;
        let scope = Scope {
            graphs: writable.patterns().map(<[String]>::to_vec),
            spares_protected: !self
                .graphs
                .iter()
                .chain([&release.source])
                .any(|it| view.protection.covers(it)),
            draft: view.draft.clone(),
        };
        Outcome {
            going: self.recognition.finish(sieve, theirs),
            lists: view.filter.lists_for(theirs, &scope),
            refusal,
        }
    }
}
