//! How long a node may be silent before the others go on without it.
//!
//! While it counts as up, every update waits for it. Going on without it ends the attempts, and has its segments copied before the
//! next version. Nobody knows how long it will stay silent, so the others wait for as long as that would cost, within these bounds.

use std::time::Duration;

use crate::{Catalog, Content, Health, NodeId, Purpose, Slot};

/// The least and the most. A node that is well answers a heartbeat four times a second.
pub const SILENCE_MAX: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(3));

/// How fast a node's partners are taken to copy its segments, all together.
const COPY_BYTES_PER_SECOND: f64 = 300e6;

/// Whether to call a node down that has been silent for so long.
pub fn is_given_up(catalog: &Catalog, node: NodeId, silence: Duration, at_ms: u64) -> bool {
    silence >= SILENCE_MAX.1
        || (silence >= SILENCE_MAX.0
            && is_waited_for(catalog)
            && can_do_without(catalog, node)
            && copying_time(catalog, node)
                + age_of_runs(catalog, at_ms).saturating_sub(silence).min(SILENCE_MAX.1)
                <= silence)
}

fn is_waited_for(catalog: &Catalog) -> bool {
    Slot::ALL.into_iter().any(|slot| catalog.run(slot).is_some())
        || catalog.files.jobs().values().any(|job| job.purpose == Purpose::Upload)
}

/// A second node may have the other copy of a partition, so that one gets the full time.
fn can_do_without(catalog: &Catalog, node: NodeId) -> bool {
    let others = catalog.usable_nodes().into_iter().filter(|other| *other != node);
    catalog.settings.copies().segment > 1
        && catalog.machines(others) >= catalog.settings.copies().batch.max(catalog.settings.copies().segment)
        && catalog.members.nodes().values().all(|it| it.health != Health::Down)
}

fn copying_time(catalog: &Catalog, node: NodeId) -> Duration {
    let holdings = catalog.files.holdings();
    let segments = holdings
        .iter()
        .filter(|((content, holders), _)| *content != Content::Chunk && holders.contains(&node));
    Duration::from_secs_f64(
        segments.map(|(_, holding)| holding.bytes).sum::<u64>() as f64 / COPY_BYTES_PER_SECOND,
    )
}

/// A rebuild counts as endless, since it would lack the node for all of its length.
fn age_of_runs(catalog: &Catalog, at_ms: u64) -> Duration {
    let reports = Slot::ALL.into_iter().filter_map(|slot| catalog.report(catalog.run(slot)?.id));
    let ages = reports.map(|it| if it.rebuild { u64::MAX } else { at_ms.saturating_sub(it.started_ms) });
    Duration::from_millis(ages.max().unwrap_or(0))
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::{Command, File, FileId, JobId, Profile, Rules, RunCommand};

    #[test]
    fn a_silent_node_is_waited_for_as_long_as_doing_without_it_would_cost() {
        type Change = fn(&mut Catalog);
        let hold_600_megabytes: Change = |catalog| {
            let content = Content::Segment { layout: crate::LayoutId(0), partition: 0 };
            let file =
                File { content, bytes: 600_000_000, checksums: Default::default(), holders: vec![NodeId(0)] };
            catalog.files.stage_recorded().insert(FileId { job: JobId(1), number: 0 }, file);
        };
        // (case, how it differs from a run that began with the silence, the tenths of a second until the node is down)
        let cases: [(_, Change, _); 7] = [
            ("a small update", |_| {}, 10),
            ("many segments", hold_600_megabytes, 20),
            ("a long run", |it| it.runs.report_mut(1).started_ms = 0, 30),
            ("a rebuild", |it| it.runs.report_mut(1).rebuild = true, 30),
            ("nobody waits", |it| drop(it.take_run(crate::Slot::Live)), 30),
            ("batches need it", |it| it.settings.set_copies_now(crate::Copies { batch: 5, segment: 2 }), 30),
            ("another is down", |it| it.silent(it.holder(NodeId(1)).unwrap(), Health::Down).unwrap(), 30),
        ];
        for (case, change, expected) in cases {
            let profile = |disk: u64| {
                let name = disk.to_string();
                Profile { address: name.clone(), machine: name, workers: 1, disk, ..Profile::default() }
            };
            let mut catalog = Catalog::default();
            catalog
                .apply(&Command::Create { nodes: (0..5).map(profile).collect(), rules: Rules::default() })
                .unwrap();
            catalog.apply(&RunCommand::StartRun { rebuild: true, at_ms: 60_000 }.into()).unwrap();
            catalog.runs.report_mut(1).rebuild = false;
            change(&mut catalog);
            let is_down = |ms| is_given_up(&catalog, NodeId(0), Duration::from_millis(ms), 60_000 + ms);
            assert_eq!((0..99).find(|tenths| is_down(100 * tenths)), Some(expected), "{case}");
        }
    }
}
