//! Machines, the network and a scheduler. Each activity is a future that gives way wherever it could be
//! overtaken in real life, and the scheduler picks the next one at random.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use super::leader::CoordinatorHandle;
use super::purge::Purges;
use super::{node, outside, planted, promises};
use crate::{
    Catalog, Command, FileId, Holder, JobId, MemberCommand, NodeId, Outcome, Profile, Refusal, Rules,
    RunCommand, SettingCommand, Slot,
};

/// Stands for the triples that one partition derives from one batch in one step of reasoning.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fact {
    pub batch: String,
    pub rules: usize,
    pub partition: usize,
    pub depth: u32,
}

#[derive(Debug)]
pub struct Broken {
    pub promise: &'static str,
    #[expect(dead_code, reason = "it is printed")]
    pub detail: String,
}

/// One node's computer. Its position is the node's id.
pub struct Computer {
    pub profile: Profile,
    pub is_running: bool,
    pub is_removed: bool,
    pub files: BTreeSet<FileId>,
    pub backup: BTreeSet<FileId>,
    /// Its copy of the catalog.
    pub view: Catalog,
}

#[derive(Default)]
pub struct State {
    pub catalog: Catalog,
    pub computers: Vec<Computer>,
    /// What is in every segment that was ever written.
    pub contents: BTreeMap<FileId, Vec<Fact>>,
    pub broken: Option<Broken>,
    /// The versions that jobs are reading.
    pub being_read: Vec<(JobId, u64)>,
    /// The batches from which reasoning derives without end.
    pub exploding: BTreeSet<String>,
    pub has_purges: bool,
    pub purges: Purges,
    pub has_volumes: bool,
    /// What is in every volume that was ever written.
    pub volumes: BTreeMap<FileId, std::sync::Arc<crate::Records>>,
    /// By slot.
    pub coordinators: [Option<CoordinatorHandle>; 2],
    pub has_drafts: bool,
    pub has_releases: bool,
    pub releases: super::folds::Sent,
    /// Other curators mostly discard, publish or rebase a draft before it has anything to catch up with.
    pub has_slow_curators: bool,
    /// How many turns an attempt takes before its first round.
    pub starting_turns: usize,
    spawned: Vec<Task>,
}

struct Task {
    /// It dies with this process.
    process: Option<Holder>,
    paused_until: usize,
    future: Pin<Box<dyn Future<Output = ()>>>,
}

pub struct Shared {
    state: RefCell<State>,
    random: RefCell<fastrand::Rng>,
    now: Cell<Instant>,
    has_faults: Cell<bool>,
    has_clients: Cell<bool>,
}

#[derive(Clone)]
pub struct World(Rc<Shared>);

/// Lets anything else happen.
pub async fn give_way() {
    let mut is_first = true;
    poll_fn(|_| if std::mem::take(&mut is_first) { Poll::Pending } else { Poll::Ready(()) }).await;
}

impl World {
    pub fn state(&self) -> RefMut<'_, State> {
        self.0.state.borrow_mut()
    }

    pub fn computer(&self, node: NodeId) -> RefMut<'_, Computer> {
        RefMut::map(self.state(), |state| &mut state.computers[node.0 as usize])
    }

    /// The true, latest state.
    pub fn catalog(&self) -> Catalog {
        self.state().catalog.clone()
    }

    /// A node's copy, which catches up only now and then.
    pub fn view(&self, node: NodeId) -> Catalog {
        if self.one_in(3) {
            self.catch_up(node);
        }
        self.computer(node).view.clone()
    }

    pub fn catch_up(&self, node: NodeId) {
        let catalog = self.catalog();
        self.computer(node).view = catalog;
    }

    pub fn below(&self, bound: usize) -> usize {
        self.0.random.borrow_mut().u64(..bound as u64) as usize
    }

    pub fn one_in(&self, odds: usize) -> bool {
        self.below(odds) == 0
    }

    pub fn pick<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let mut items = Vec::from_iter(items);
        (!items.is_empty()).then(|| items.swap_remove(self.below(items.len())))
    }

    pub async fn idle(&self, turns_max: usize) {
        for _ in 0..=self.below(turns_max) {
            give_way().await;
        }
    }

    pub fn now(&self) -> Instant {
        self.0.now.get()
    }

    pub fn slots(&self) -> &'static [Slot] {
        if self.state().has_drafts { &Slot::ALL } else { &[Slot::Live] }
    }

    pub fn has_faults(&self) -> bool {
        self.0.has_faults.get()
    }

    pub fn has_clients(&self) -> bool {
        self.0.has_clients.get()
    }

    pub fn stop_faults(&self) {
        self.0.has_faults.set(false);
    }

    pub fn stop_clients(&self) {
        self.0.has_clients.set(false);
    }

    pub fn spawn(&self, process: Option<Holder>, future: impl Future<Output = ()> + 'static) {
        self.state().spawned.push(Task { process, paused_until: 0, future: Box::pin(future) });
    }

    pub fn lives(&self, process: Holder) -> bool {
        let computer = self.computer(process.node);
        computer.is_running && computer.profile.incarnation == process.incarnation
    }

    /// Stores a file on a node, if it is running.
    pub fn put(&self, node: NodeId, file: FileId) -> bool {
        let mut computer = self.computer(node);
        let is_refused = computer.view.is_purged(file) && !planted("late-copy-after-purge");
        computer.is_running && !is_refused && (computer.files.insert(file) || computer.files.contains(&file))
    }

    pub fn can_read(&self, file: FileId) -> bool {
        self.state().computers.iter().any(|computer| computer.is_running && computer.files.contains(&file))
    }

    pub async fn propose(&self, command: Command) -> Option<Outcome> {
        self.send(command).await?.ok()
    }

    /// Sends a command on its way, where it outlives its sender. `None` is a timeout: it may yet arrive.
    pub async fn send(&self, command: Command) -> Option<Result<Outcome, Refusal>> {
        let answer = Rc::new(Cell::new(None));
        let (world, reply) = (self.clone(), answer.clone());
        let times_out = self.has_faults() && self.one_in(40);
        self.spawn(None, async move {
            if times_out {
                world.idle(100).await;
            }
            reply.set(Some(world.apply(command)));
        });
        loop {
            give_way().await;
            match answer.take() {
                _ if times_out => return None,
                Some(result) => return Some(result),
                None => {}
            }
        }
    }

    pub fn apply(&self, mut command: Command) -> Result<Outcome, Refusal> {
        let mut state = self.state();
        if planted("superseded-checkpoint")
            && let Command::InTurn(commands) = &mut command
        {
            command = commands.swap_remove(0);
        }
        if planted("superseded-checkpoint")
            && let (Command::Runs(RunCommand::Checkpoint { attempt, checkpoint, .. }), Some(open)) =
                (&mut command, state.catalog.attempt(Slot::Live))
            && checkpoint.changes.is_empty()
        {
            (*attempt, checkpoint.number, checkpoint.changesets_taken) =
                (open.id, open.checkpoints, open.changesets.len() as u32);
            let (term, attempt, checkpoint) = (state.catalog.runs.term(), *attempt, checkpoint.clone());
            state.catalog.apply(&RunCommand::Checkpoint { term, attempt, checkpoint }.into())?;
            command =
                RunCommand::Publish { term, attempt, triples: 0, details: String::new(), at_ms: 0 }.into();
        }
        // It would be admitted as a new node that never answers, for which there is no computer here.
        if let Command::Members(MemberCommand::Join { profile }) = &command
            && state.computers.iter().any(|it| it.profile.address == profile.address && it.is_removed)
        {
            return Err(Refusal::Removed);
        }
        // As if a batch that is later than a purge had taken a conclusion away.
        if state.catalog.revision.is_multiple_of(16) && !state.catalog.runs.main().pending.is_empty() {
            state.catalog.note_retired();
        }
        let before = state.whole(&state.catalog);
        let result = state.catalog.apply(&command);
        let checked =
            super::ledger::check_command(&state, &before, &state.whole(&state.catalog)).and_then(|()| {
                let purges = super::purge::check_command(&mut state, &before, &command, result.is_ok());
                promises::check_command(&state, &before, &command, &result)
                    .and(purges)
                    .and_then(|()| super::folds::check_command(&state, &before, &command, result.is_ok()))
                    .and_then(|()| super::drafts::check_command(&state, &before, &command))
                    .and_then(|()| super::datasets::check_command(&state, &before, &command))
            });
        if let Err(broken) = checked {
            state.broken.get_or_insert(broken);
        }
        result
    }
}

pub struct Sim {
    pub world: World,
    tasks: Vec<Task>,
    steps: usize,
    /// How long a step takes. It differs between seeds, so that timeouts of all lengths come into play.
    tick: Duration,
}

impl Sim {
    pub fn new(seed: u64, has_purges: bool) -> Self {
        Self::of(seed, State { has_purges, ..State::default() })
    }

    pub fn with_volumes(seed: u64, has_purges: bool) -> Self {
        Self::of(seed, State { has_purges, has_volumes: true, ..State::default() })
    }

    pub fn with_drafts(seed: u64, has_purges: bool, has_volumes: bool) -> Self {
        Self::of(seed, State { has_purges, has_volumes, has_drafts: true, ..State::default() })
    }

    pub fn with_datasets(seed: u64) -> Self {
        let [has_purges, has_volumes, has_drafts] = [1, 2, 4].map(|bit| seed & bit > 0);
        let sim = Self::of(seed, State { has_purges, has_volumes, has_drafts, ..State::default() });
        sim.world.spawn(None, super::datasets::operate(sim.world.clone()));
        sim
    }

    pub fn with_releases(seed: u64) -> Self {
        let [has_volumes, has_drafts] = [1, 2].map(|bit| seed & bit > 0);
        let has_purges = seed.is_multiple_of(5);
        Self::of(seed, State { has_purges, has_volumes, has_drafts, has_releases: true, ..State::default() })
    }

    fn of(seed: u64, state: State) -> Self {
        let world = World(Rc::new(Shared {
            state: state.into(),
            random: fastrand::Rng::with_seed(seed).into(),
            now: Instant::now().into(),
            has_faults: true.into(),
            has_clients: true.into(),
        }));
        let machines = 3 + world.below(3);
        let nodes = machines + world.below(2);
        let nodes: Vec<_> = (0..nodes).map(|node| outside::add_computer(&world, node % machines)).collect();
        world.apply(Command::Create { nodes: nodes.clone(), rules: Rules::default() }).unwrap();
        // Until a test asks for them, with `outside::keep_changes`.
        world.apply(SettingCommand::KeepChanges { kept_ms: 0, at_ms: 0 }.into()).unwrap();
        (0..nodes.len()).for_each(|node| node::start(&world, NodeId(node as u32)));
        outside::start(&world);
        let tick = Duration::from_millis([5, 50, 500][world.below(3)]);
        Self { world, tasks: Vec::new(), steps: 0, tick }
    }

    pub fn step(&mut self) -> Result<(), Broken> {
        let world = &self.world;
        self.steps += 1;
        world.0.now.set(world.now() + self.tick);
        self.tasks.append(&mut world.state().spawned);
        let index = world.below(self.tasks.len());
        let task = &mut self.tasks[index];
        if world.has_faults() && world.one_in(400) {
            task.paused_until = self.steps + world.below(3000);
        }
        let is_dead = task.process.is_some_and(|process| !world.lives(process));
        let mut context = Context::from_waker(Waker::noop());
        if is_dead || (task.paused_until <= self.steps && task.future.as_mut().poll(&mut context).is_ready())
        {
            self.tasks.swap_remove(index);
        }
        let mut state = world.state();
        state.broken.take().map_or(Ok(()), Err)
    }

    pub fn run_until(
        &mut self,
        promise: &'static str,
        steps: usize,
        done: impl Fn(&World) -> bool,
    ) -> Result<(), Broken> {
        for step in 0..steps {
            if step % 100 == 0 && done(&self.world) {
                return Ok(());
            }
            self.step()?;
        }
        let catalog = self.world.catalog();
        let report = catalog.runs.reports().get_max().map(|(_, report)| report.attempts.last());
        Err(Broken {
            promise,
            detail: format!(
                "{:?}",
                (report, catalog.members.nodes(), catalog.files.jobs(), catalog.runs.layouts())
            ),
        })
    }
}

impl Drop for Sim {
    fn drop(&mut self) {
        // Tasks hold the world that holds them.
        let _spawned = std::mem::take(&mut self.world.state().spawned);
    }
}

/// Simulated disks neither rot nor get mixed up, so a name says it all.
pub fn label(id: FileId) -> crate::Label {
    crate::Label { id, bytes: 1, checksums: Default::default() }
}
