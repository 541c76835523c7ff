//! The paths to a person's records as one tree of steps, in which paths that begin alike share their first steps.

use tessera_api::OwningPath;
use tessera_rdf::erasure::waypoint_iri;

use super::{Entry, Known};

pub(super) struct Step {
    pub predicate: Vec<u8>,
    pub is_inverse: bool,
    pub repeats: bool,
    /// None if it leads from the person.
    pub before: Option<usize>,
    /// Whether it leads to records.
    pub is_last: bool,
    /// Whether a path goes on from where it leads.
    pub is_open: bool,
    /// The text of the path up to it.
    pub text: String,
    /// Whether any waypoint of it is known.
    has_waypoints: bool,
}

impl Step {
    /// The nodes of a row of its predicate from which and to which it leads.
    pub fn ends<T: Copy>(&self, [subject, _, object]: [T; 3]) -> [T; 2] {
        if self.is_inverse { [object, subject] } else { [subject, object] }
    }

    /// What is `known` of a `node` as its waypoint.
    pub fn waypoints(&self, known: &impl Known, node: &[u8]) -> Vec<Entry> {
        match self.has_waypoints && !super::is_blank(node) {
            true => known.entries(waypoint_iri(&self.text, node).as_bytes()),
            false => Vec::new(),
        }
    }
}

pub(super) struct Steps(pub Vec<Step>);

impl Steps {
    pub fn of(known: &impl Known) -> Self {
        let mut all = Vec::<Step>::new();
        for path in known.paths() {
            let mut before = None;
            for (number, step) in path.0.iter().enumerate() {
                let text = OwningPath(path.0[..=number].to_vec()).to_string();
                let at = all.iter().position(|it| it.text == text).unwrap_or_else(|| {
                    all.push(Step {
                        predicate: step.predicate.clone().into_bytes(),
                        is_inverse: step.is_inverse,
                        repeats: step.repeats,
                        before,
                        is_last: false,
                        is_open: false,
                        has_waypoints: !known.entries(waypoint_iri(&text, b"").as_bytes()).is_empty(),
                        text,
                    });
                    all.len() - 1
                });
                all[at].is_last |= number + 1 == path.0.len();
                all[at].is_open |= path.open_after(number).is_some();
                before = Some(at);
            }
        }
        Self(all)
    }

    /// The numbers of those with this `predicate`.
    pub fn by(&self, predicate: &[u8]) -> Vec<usize> {
        (0..self.0.len()).filter(|it| self.0[*it].predicate == predicate).collect()
    }

    /// The steps that a `step` may follow. With None, it may begin at the person.
    pub fn before(&self, step: usize) -> impl Iterator<Item = Option<usize>> {
        [self.0[step].before].into_iter().chain(self.0[step].repeats.then_some(Some(step)))
    }
}
