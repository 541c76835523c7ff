//! What a report says from the ids of two versions is what their exports and their texts say.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_api::{Changes, Contradictions};
use tessera_conformance::engine::Checkpoint;
use tessera_query::{Closure, Error, Form, Reply, Request, Shards, VersionPair, answer};

/// Larger closures are left out, as their texts take long to compare.
const LINES_MAX: u64 = 3_000;

/// A version, and the one that it is compared with.
struct Beside([Checkpoint; 2]);

impl Shards for Beside {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let [here, there] = &self.0;
        let reply = |(index, request): (usize, Request)| {
            let (own, other) = (&here.partitions[index], Some(&there.partitions[index]));
            Ok(answer(&here.header.layout, own, other, &Default::default(), &request)?)
        };
        requests.into_iter().map(reply).collect()
    }
}

/// `later` extends `earlier`, of which `report` may be the report. It is replaced by that of `later`.
pub fn check(earlier: &Checkpoint, later: &Checkpoint, report: &mut Option<Changes>) -> Result<(), String> {
    let [from, to] = [[earlier, later], [later, earlier]].map(|pair| {
        Closure::new(pair[0].header.layout.clone(), Arc::new(Beside(pair.map(Checkpoint::clone))))
    });
    let earlier_report = report.take();
    if [&from, &to].iter().any(|it| it.count(Form::Canonical).unwrap() > LINES_MAX) {
        return Ok(());
    }
    let [before, after] = [earlier, later].map(|it| BTreeSet::from_iter(it.sorted_lines(Form::Canonical)));
    let [by_ids, by_texts] = [true, false].map(|same_ids| {
        let pair = VersionPair { from: (1, &from), to: (2, &to), same_ids };
        let mut changes = pair.changes(earlier_report.as_ref()).unwrap();
        let sampled =
            changes.contradictions.iter_mut().filter(|it| it.new as usize > Contradictions::EXAMPLES_MAX);
        sampled.for_each(|it| it.examples.clear());
        changes
    });
    let removed = Vec::from_iter(before.difference(&after));
    if by_ids.removed != removed.len() as u64 || by_ids != by_texts {
        return Err(format!("the report is {by_ids:#?}\nand not {by_texts:#?}\nwith {removed:#?} removed"));
    }
    *report = Some(by_ids);
    Ok(())
}
