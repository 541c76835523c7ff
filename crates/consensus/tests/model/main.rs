//! The real decisions of recovery, among modelled nodes that crash, change voters and found groups at once,
//! one of them on a stale disk. Nothing that was committed may ever be contradicted. With two stale disks
//! that still holds if the founders hear all five voters; and if not, they keep whatever any node that they hear knows.
//!
//! `TESSERA_SEEDS=FROM..TO` chooses the seeds.

mod raft;

use std::rc::Rc;

use fastrand::Rng;
use raft::{Instance, Log};
use tessera_consensus::recovery::{Bootstrap, Epoch, Location, Rank, Witness, witnesses_needed};

const STEPS: usize = 3000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    MajorityOfWitnesses,
    InstanceOutlivesFence,
    InstanceOutlivesRestart,
    PromiseNotDurable,
    EarlierLogDeletedAtOnce,
    SurveyedLogIsUsed,
    SecondStaleDisk,
    LastVoterNotAwaited,
    HistoryFilesIgnored,
    NoJointEntry,
}

/// What goes wrong, and so what is promised.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Case {
    /// Nothing committed is lost.
    OneStaleDisk,
    /// Nor is it if there are five voters, and founders wait until all answer.
    TwoStaleDisksAndAllAnswer,
    /// No group is founded on a log that lacks what a surveyed node knows to be committed in that group or a later one.
    TwoStaleDisks,
}

#[derive(Clone, Default)]
struct Disk {
    id: u64,
    promised: Epoch,
    earlier: Option<Log>,
    instance: Option<Instance>,
    /// Where its history file ends.
    committed: Option<Rank>,
}

#[derive(Default)]
struct Node {
    disk: Disk,
    /// A node that starts without an instance has, until it takes a backup, a blank disk with the id of node 0's.
    backup: Disk,
    incarnation: u64,
    fenced_for: Option<Epoch>,
}

impl Node {
    fn best_log(&self) -> Option<Log> {
        let live = self.disk.instance.iter().flat_map(|instance| &instance.log);
        self.disk.earlier.iter().chain(live).max_by_key(|log| log.rank()).cloned()
    }

    fn stop_instance(&mut self) {
        (self.disk.earlier, self.disk.instance) = (self.best_log(), None);
    }

    fn latest_epoch(&self) -> Option<Epoch> {
        self.disk
            .instance
            .as_ref()
            .map(|instance| instance.epoch)
            .max(self.disk.earlier.as_ref().map(|log| log.epoch))
    }

    fn start_instance(&mut self, instance: Instance) {
        self.stop_instance();
        (self.disk.instance, self.fenced_for) = (Some(instance), None);
    }
}

/// One founder's progress. It deals with one node at a time, and anything may happen in between.
enum Founder {
    Surveying { seen: Vec<Witness>, logs: Vec<Log> },
    Fencing { bootstrap: Bootstrap, known: Option<Rank>, epoch: Epoch, fenced: Vec<Witness>, logs: Vec<Log> },
    Founding { bootstrap: Bootstrap, log: Log },
}

struct Model {
    random: Rng,
    case: Case,
    bug: Option<Bug>,
    nodes: Vec<Node>,
    founders: Vec<(Founder, Vec<usize>)>,
    stale_disks_left: usize,
    committed: Vec<(u64, u64)>,
    groups: u64,
    has_ignored_a_witness: bool,
}

impl Model {
    fn new(seed: u64, case: Case, bug: Option<Bug>) -> Self {
        let mut random = Rng::with_seed(seed);
        let voters = [2, 3, 3, 3, 4, 5, 5][random.usize(..7)];
        let voters = if case == Case::TwoStaleDisksAndAllAnswer { 5 } else { voters };
        let node = |id| Node { disk: Disk { id, ..Disk::default() }, incarnation: id, ..Node::default() };
        let nodes = (0..voters + random.u64(..2)).map(node).collect();
        let stale_disks_left =
            1 + usize::from(case != Case::OneStaleDisk || bug == Some(Bug::SecondStaleDisk));
        let (founders, committed, groups, has_ignored_a_witness) = Default::default();
        let mut model = Self {
            random,
            case,
            bug,
            nodes,
            founders,
            stale_disks_left,
            committed,
            groups,
            has_ignored_a_witness,
        };
        let instances = (0..voters).map(|id| (id, model.witness(id as usize).location)).collect();
        let log = Log {
            epoch: Epoch::default(),
            entries: Vec::new(),
            voters: Rc::new(vec![instances]),
            voters_since: 0,
        };
        for (id, node) in (0..voters).zip(&mut model.nodes) {
            node.start_instance(Instance::new(log.epoch, id, Some(log.clone())));
            node.backup = node.disk.clone();
        }
        model
    }

    fn witness(&self, index: usize) -> Witness {
        let node = &self.nodes[index];
        Witness {
            location: Location { disk: node.disk.id, address: index.to_string() },
            incarnation: node.incarnation,
            promised: node.disk.promised,
            instance: node.disk.instance.as_ref().map(|instance| (instance.epoch, instance.id)),
            log_end: node.best_log().as_ref().map(Log::log_end),
            committed: node.disk.committed,
        }
    }

    /// Each seed has its own mix of events, since no one mix finds every bug.
    fn run(&mut self) -> Result<(), usize> {
        let weights = [150, 150, 8, 20, 30, 5, 2, 3, 60].map(|weight| 1 + self.random.usize(..weight));
        let events: Vec<_> = (0..weights.len()).flat_map(|event| vec![event; weights[event]]).collect();
        for step in 0..STEPS {
            let [node, other] = [(); 2].map(|()| self.random.usize(..self.nodes.len()));
            let value = self.random.u64(100..);
            match events[self.random.usize(..events.len())] {
                0 | 1 => self.send(node, other),
                2 => self.nodes[node].disk.instance.iter_mut().for_each(Instance::campaign),
                3 => self.nodes[node]
                    .disk
                    .instance
                    .iter_mut()
                    .for_each(|instance| instance.append(value, None)),
                4 => drop(self.change_voters(node, other)),
                5 => self.restart(node),
                6 => self.nodes[node].backup = self.nodes[node].disk.clone(),
                7 if self.founders.len() < 3 => {
                    let mut order = Vec::from_iter(0..self.nodes.len());
                    self.random.shuffle(&mut order);
                    self.founders.push((Founder::Surveying { seen: Vec::new(), logs: Vec::new() }, order));
                }
                _ => self.advance_a_founder(),
            }
            if self.has_ignored_a_witness {
                return Err(step);
            }
            let disk = &mut self.nodes[node].disk;
            if let Some(instance) = &mut disk.instance
                && let (epoch, Some(entries)) = (instance.epoch, instance.count(value))
            {
                if entries.iter().zip(&self.committed).any(|(new, old)| new != old) {
                    return if self.case == Case::TwoStaleDisks { Ok(()) } else { Err(step) };
                }
                let last = entries.last().map(|(term, _)| (epoch, (*term, entries.len() as u64)));
                disk.committed = disk.committed.max(last);
                self.committed.extend(entries.iter().skip(self.committed.len()));
            }
        }
        Ok(())
    }

    fn send(&mut self, from: usize, to: usize) {
        self.nodes[to].disk.committed = self.nodes[to].disk.committed.max(self.nodes[from].disk.committed);
        if let Ok([from, to]) = self.nodes.get_disjoint_mut([from, to])
            && let (Some(from), Some(to)) = (&mut from.disk.instance, &mut to.disk.instance)
        {
            from.send_to(to);
        }
    }

    fn restart(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        if self.stale_disks_left > 0 && self.random.usize(..4) == 0 {
            self.stale_disks_left -= 1;
            let empty = Disk { id: self.random.u64(100..), ..Disk::default() };
            node.disk = if self.random.usize(..4) == 0 { empty } else { node.backup.clone() };
        }
        (node.incarnation, node.fenced_for) = (self.random.u64(100..), None);
        match (self.bug, &mut node.disk.instance) {
            (Some(Bug::InstanceOutlivesRestart), Some(instance)) => instance.role = raft::Role::Follower,
            _ => node.stop_instance(),
        }
        if self.bug == Some(Bug::PromiseNotDurable) {
            node.disk.promised = Epoch::default();
        }
    }

    /// The leader finishes a change, or begins one: it gives a node a new instance, or adds, replaces or drops a voter.
    fn change_voters(&mut self, leader: usize, chosen: usize) -> Option<()> {
        let instance = self.nodes[leader].disk.instance.as_ref()?;
        let (mut voters, epoch, value) = (instance.settled_voters()?, instance.epoch, self.random.u64(100..));
        if voters.len() == 2 {
            voters.remove(0);
        } else {
            let (location, node) = (self.witness(chosen).location, &mut self.nodes[chosen]);
            (node.latest_epoch() <= Some(epoch)).then_some(())?;
            if node.disk.instance.as_ref().is_none_or(|instance| instance.epoch != epoch) {
                node.start_instance(Instance::new(epoch, value, None));
                node.disk.earlier.take_if(|_| self.bug == Some(Bug::EarlierLogDeletedAtOnce));
            }
            let (id, mut instances) = (node.disk.instance.as_ref()?.id, voters[0].clone());
            let own = instances.iter().find(|(_, it)| it.address == location.address).map(|(id, _)| *id);
            let may_resize = self.case != Case::TwoStaleDisksAndAllAnswer && self.random.bool();
            let other = instances.keys().nth(self.random.usize(..instances.len())).copied();
            if own == Some(id) {
                // An only voter cannot tell that its disk is stale.
                (may_resize && instances.len() > 2).then(|| instances.remove(&id))?;
            } else {
                own.or(other.filter(|_| !may_resize)).map(|leaving| instances.remove(&leaving));
                instances.insert(id, location);
            }
            if self.bug == Some(Bug::NoJointEntry) && instances.len() != voters[0].len() {
                voters.clear();
            }
            voters.push(instances);
        }
        self.nodes[leader].disk.instance.as_mut()?.append(value, Some(voters));
        Some(())
    }

    /// The oldest founders are the slowest, and each finds some nodes out of reach.
    fn advance_a_founder(&mut self) {
        let Some(last) = self.founders.len().checked_sub(1) else { return };
        let chosen = if self.random.usize(..6) == 0 { self.random.usize(..=last) } else { last };
        let (mut founder, mut to_visit) = self.founders.remove(chosen);
        if let Some(node) = to_visit.pop() {
            if self.random.usize(..8) > 0 {
                self.visit(&mut founder, node);
            }
            self.founders.insert(chosen, (founder, to_visit));
        } else if let Some(next) = self.next_phase(founder) {
            to_visit.extend(0..self.nodes.len());
            self.random.shuffle(&mut to_visit);
            self.founders.insert(chosen, (next, to_visit));
        }
    }

    fn visit(&mut self, founder: &mut Founder, index: usize) {
        let (witness, node) = (self.witness(index), &mut self.nodes[index]);
        let is_in = |bootstrap: &Bootstrap| {
            bootstrap.founders.iter().any(|founder| founder.incarnation == witness.incarnation)
        };
        let is_fenced = |bootstrap: &Bootstrap| {
            bootstrap.to_fence().iter().any(|fenced| fenced.incarnation == witness.incarnation)
        };
        match founder {
            Founder::Surveying { seen, logs } => {
                logs.extend(node.best_log());
                seen.push(witness);
            }
            Founder::Fencing { bootstrap, epoch, fenced, logs, .. }
                if is_fenced(bootstrap)
                    && node.latest_epoch().max(Some(node.disk.promised)) < Some(*epoch) =>
            {
                (node.disk.promised, node.fenced_for) = (*epoch, Some(*epoch));
                if self.bug != Some(Bug::InstanceOutlivesFence) {
                    node.stop_instance();
                }
                logs.extend(node.best_log().filter(|_| self.bug != Some(Bug::SurveyedLogIsUsed)));
                fenced.push(Witness { instance: None, ..witness });
            }
            Founder::Founding { bootstrap, log }
                if is_in(bootstrap) && node.fenced_for == Some(log.epoch) =>
            {
                node.start_instance(Instance::new(log.epoch, node.incarnation, Some(log.clone())));
            }
            _ => {}
        }
    }

    fn next_phase(&mut self, founder: Founder) -> Option<Founder> {
        let is_careless = self.bug == Some(Bug::MajorityOfWitnesses);
        let needed = if is_careless { |voters| voters / 2 + 1 } else { witnesses_needed };
        match founder {
            Founder::Surveying { mut seen, mut logs } => {
                let known = seen.iter().filter_map(|witness| witness.committed).max();
                // The other cases must hold without them, since a node writes its file some time after the commit.
                if self.case != Case::TwoStaleDisks || self.bug == Some(Bug::HistoryFilesIgnored) {
                    seen.iter_mut().for_each(|witness| witness.committed = None);
                }
                let bootstrap = Bootstrap::new(&seen, needed).filter(Bootstrap::is_safe)?;
                let waits = self.case == Case::TwoStaleDisksAndAllAnswer
                    && self.bug != Some(Bug::LastVoterNotAwaited);
                (bootstrap.is_complete() || !waits).then_some(())?;
                // A real founder goes ahead despite a live quorum only when it has lost patience.
                (!bootstrap.has_live_quorum || self.random.usize(..4) == 0).then_some(())?;
                logs.retain(|_| self.bug == Some(Bug::SurveyedLogIsUsed));
                Some(Founder::Fencing {
                    epoch: bootstrap.epoch(self.random.u64(..)),
                    bootstrap,
                    known,
                    fenced: Vec::new(),
                    logs,
                })
            }
            Founder::Fencing { bootstrap, known, epoch, fenced, logs } => {
                let bootstrap =
                    Bootstrap::new(&fenced, needed).filter(|fenced| bootstrap.is_confirmed_by(fenced))?;
                let best = logs.into_iter().max_by_key(Log::rank)?;
                if let Some((known_epoch, (_, length))) = known
                    && known_epoch >= best.epoch
                {
                    self.has_ignored_a_witness |=
                        !best.entries.starts_with(&self.committed[..length as usize]);
                }
                self.groups += 1;
                Some(Founder::Founding {
                    log: Log { epoch, voters: Rc::new(bootstrap.voters.clone()), ..best },
                    bootstrap,
                })
            }
            Founder::Founding { .. } => None,
        }
    }
}

#[test]
fn nothing_committed_is_ever_lost() {
    explore(Case::OneStaleDisk);
}

#[test]
fn two_stale_disks_of_five_lose_nothing_if_all_answer() {
    explore(Case::TwoStaleDisksAndAllAnswer);
}

#[test]
fn two_stale_disks_lose_nothing_that_a_surveyed_node_knows() {
    explore(Case::TwoStaleDisks);
}

fn explore(case: Case) {
    let seeds = std::env::var("TESSERA_SEEDS").unwrap_or("0..10000".into());
    let (from, to) = seeds.split_once("..").expect("TESSERA_SEEDS is FROM..TO");
    let (mut entries, mut groups) = (0, 0);
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        let mut model = Model::new(seed, case, None);
        model.run().unwrap_or_else(|step| panic!("seed {seed} contradicts a committed entry in step {step}"));
        (entries, groups) = (entries + model.committed.len(), groups + model.groups);
    }
    println!("{case:?}: {entries} entries were committed, and {groups} groups founded");
}

#[test]
fn each_precaution_is_needed() {
    use Bug::*;
    for bug in [
        MajorityOfWitnesses,
        InstanceOutlivesFence,
        InstanceOutlivesRestart,
        EarlierLogDeletedAtOnce,
        SurveyedLogIsUsed,
        SecondStaleDisk,
        PromiseNotDurable,
        LastVoterNotAwaited,
        HistoryFilesIgnored,
        NoJointEntry,
    ] {
        let case = match bug {
            LastVoterNotAwaited => Case::TwoStaleDisksAndAllAnswer,
            HistoryFilesIgnored => Case::TwoStaleDisks,
            _ => Case::OneStaleDisk,
        };
        let caught = (0..200_000).find(|seed| Model::new(*seed, case, Some(bug)).run().is_err());
        println!("{bug:?}: caught with seed {caught:?}");
        assert!(caught.is_some(), "{bug:?} went unnoticed");
    }
}
