//! Validates a focus node that has too many values to hold, such as the site of a million patients, a page of its values at a time.

use tessera_query::Error;

use super::{BLAMED_MAX, Batch, Finding};
use crate::data::{Data, Node, Reached, Result};
use crate::shapes::{Constraint, Pairing, Path, ShapeId};

/// Fails with `too_many` if the path has several steps, or if a constraint must see all the values together.
pub(super) fn check(data: &Data, shape: ShapeId, focus: Node, too_many: Error) -> Result<Vec<Finding>> {
    let own = &data.shapes.shapes[shape];
    let needs_all = own
        .constraints
        .iter()
        .any(|(_, it)| matches!(it, Constraint::UniqueLang | Constraint::Pair(Pairing::Equals, _)));
    let (Some((Path::Link(link), _)), Some(key), false) = (&own.path, focus.key(), needs_all) else {
        return Err(too_many);
    };
    let (focus, mut findings) = (&[focus], Vec::new());
    // For each constraint that counts: how many values it has counted, and the first of them.
    let mut totals = vec![(0, Vec::new()); own.constraints.len()];
    let is_per_value = |it: &Constraint| !matches!(it, Constraint::Sparql(sparql) if !sparql.query.is_ask);
    let predicate = link.predicate.and_then(|it| data.constants[it].key());
    data.closure.entries_of(data.view, link.order, predicate, &[key], &mut |page| {
        for entries in page.chunks(data.nodes_at_once()) {
            let mut batch = Batch::new(
                data,
                shape,
                focus,
                entries.iter().map(|&it| Reached::by(0, it, link.order)).collect(),
            );
            for (position, (_, constraint)) in own.constraints.iter().enumerate() {
                batch.constraint = position;
                if constraint.count().is_some() {
                    let ((count, first), counted) = (&mut totals[position], batch.counted_by(constraint)?);
                    *count += counted.len();
                    first.extend(counted.iter().take(BLAMED_MAX - first.len()));
                } else if is_per_value(constraint) {
                    findings.extend(batch.apply(constraint)?);
                }
            }
            data.hold(findings.len())?;
        }
        Ok(())
    })?;
    let mut batch = Batch::new(data, shape, focus, Vec::new());
    for (position, ((_, constraint), (count, first))) in own.constraints.iter().zip(totals).enumerate() {
        batch.constraint = position;
        match constraint.count() {
            Some(wanted) => findings.extend((!wanted.contains(&count)).then(|| batch.about_focus(0, &first))),
            None => findings.extend(batch.apply(constraint)?),
        }
    }
    Ok(findings)
}
