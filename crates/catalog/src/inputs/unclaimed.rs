//! Chunks of a lost history of which their node has no record. Each may be of a failed upload, or the last of a batch
//! whose record is on a node that has not been heard since, or that only the lost history knew. So they are kept until some node
//! claims them, and a purge that should erase them waits.
//!
//! Invariant: a node that keeps such chunks from before a purge is up only while that purge is not done.

use std::sync::Arc;

use crate::{Catalog, Event, Health, JobId, LastPurge, Node, NodeId};

impl Catalog {
    /// Whether the job was writing chunks when the voters restarted, and has recorded none. If one of them has been on record all
    /// the same, this catalog has gone back in time.
    pub fn was_interrupted(&self, job: JobId) -> bool {
        self.inputs.lost.interrupted_jobs.contains(&job)
    }

    pub(crate) fn note_interrupted_jobs(&mut self) {
        for (id, job) in self.files.jobs() {
            if matches!(
                job.purpose,
                crate::Purpose::Write | crate::Purpose::Upload | crate::Purpose::Holding(_)
            ) {
                Arc::make_mut(&mut self.inputs.lost).interrupted_jobs.insert(*id);
            }
        }
    }

    pub(crate) fn note_recorded(&mut self, job: JobId) {
        if self.was_interrupted(job) {
            Arc::make_mut(&mut self.inputs.lost).interrupted_jobs.remove(&job);
        }
    }

    pub(crate) fn settle(&mut self, event: Event) {
        Arc::make_mut(&mut self.inputs.lost).settled.insert(event);
    }

    /// The addresses of the other nodes that may yet tell of a lost batch. A member does so before it is up, and before it erases.
    pub fn yet_to_report(&self, me: NodeId) -> Vec<&str> {
        let is_silent = |id: NodeId| id != me && !self.is_up(id) && !self.has_spared(id);
        let members =
            self.members.nodes().iter().filter(|(id, _)| is_silent(**id)).map(|(_, it)| &it.profile.address);
        members.chain(self.removed_unheard()).map(String::as_str).collect()
    }

    /// Whether a node has had the record of this lost job's batch, and has reported it if it was lacking.
    pub fn is_claimed(&self, job: JobId) -> bool {
        self.inputs.lost.settled.contains(&Event::Claimed { job })
    }

    /// Whether a job counts as older than the last purge.
    pub(crate) fn is_before_purge(&self, job: JobId) -> bool {
        job < self.inputs.last_purge.next_job || self.inputs.lost.jobs_before_purge.contains(&job)
    }

    /// What an operator is told of a node that has spared chunks.
    pub fn why_unerased(&self, node: NodeId) -> String {
        let (name, others) = (self.name(node), self.yet_to_report(node).join(", "));
        let of_others = match others.is_empty() {
            true => "a node that knows of them".to_owned(),
            false => format!("{others}, which may know of them"),
        };
        format!(
            "{name} to be rid of the chunks that its log names. Damaged copies go once it has good ones: start a node that has them, or put them into its folder `files`. For any that may be the last of a lost batch, start {of_others}. Or take the files away"
        )
    }

    pub(crate) fn count_before_purge(&mut self, jobs: &[JobId], known: &[Event]) {
        let LastPurge { version, next_job } = self.inputs.last_purge;
        if version == 0 || known.contains(&Event::Purged { version, next_job }) {
            return;
        }
        for &job in jobs {
            if self.is_of_other_history(job) && !self.is_before_purge(job) {
                Arc::make_mut(&mut self.inputs.lost).jobs_before_purge.insert(job);
            }
        }
    }

    pub(crate) fn note_removal(&mut self, node: &Node) {
        if node.health != Health::Up {
            Arc::make_mut(&mut self.inputs.lost)
                .unheard
                .insert((node.profile.address.clone(), node.profile.disk));
        }
    }

    /// A report names only its sender's address, which several nodes may have had.
    pub(crate) fn note_report(&mut self, from: &str) {
        let members = self.members.nodes().values().map(|node| &node.profile.address);
        if members.chain(self.removed_unheard()).filter(|address| *address == from).count() == 1 {
            Arc::make_mut(&mut self.inputs.lost).unheard.retain(|(address, _)| address != from);
        }
    }

    fn removed_unheard(&self) -> impl Iterator<Item = &String> {
        self.inputs.lost.unheard.iter().map(|(address, _)| address)
    }
}
