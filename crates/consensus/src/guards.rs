//! Keeps a client's change from taking effect under other guards than it was checked under.
//!
//! The *guards* are the grants, revocations, datasets, protected graphs, blocked terms, erasures and shapes. Just before a change is proposed, its
//! checks are made again on this node's copy of the catalog. The proposal carries that copy's [`Catalog::access_changes`], and is
//! refused if the number has risen by its place in the log. It is then checked once more.

use std::sync::Arc;

use tessera_catalog::{Catalog, Command, InputCommand, Refusal, RunCommand};

use crate::turns::{Line, Ordering};

/// Fails if the guards of a catalog forbid a change.
pub type GuardCheck = Arc<dyn Fn(&Catalog) -> Result<(), Refusal> + Send + Sync>;

tokio::task_local! {
    static CHECK: GuardCheck;
    static LAST_CANCELLATION: Option<u64>;
    static WANTS_RUN: bool;
}

/// Runs `work`. If it `wants_run` for a batch that it saves, the same commit starts one.
pub fn with_run<F: Future>(wants_run: bool, work: F) -> impl Future<Output = F::Output> {
    WANTS_RUN.scope(wants_run, work)
}

/// Whether this task works [with a run](with_run), and `command` saves its batch.
pub(crate) fn starts_run(command: &Command) -> bool {
    matches!(command, Command::Inputs(InputCommand::SaveBatch { upload, .. }) if upload.hold.is_none())
        && WANTS_RUN.try_get().unwrap_or(false)
}

/// Runs `work`, which [undoes no cancellation](Catalog::check_not_cancelled) after the one that its client has `seen`.
pub fn after_cancellation<F: Future>(seen: Option<u64>, work: F) -> impl Future<Output = F::Output> {
    LAST_CANCELLATION.scope(seen, work)
}

/// The one that this task works [after](after_cancellation).
pub fn last_cancellation() -> Option<u64> {
    LAST_CANCELLATION.try_get().ok().flatten()
}

/// Runs `work`, whose changes take effect only if they then pass `check`, and those of any such call around it.
pub fn guarded<F: Future>(check: GuardCheck, work: F) -> impl Future<Output = F::Output> {
    let outer = these_guards();
    CHECK.scope(Arc::new(move |catalog| outer(catalog).and_then(|()| check(catalog))), work)
}

/// The checks of this task, so that another can propose in its place.
pub fn these_guards() -> GuardCheck {
    CHECK.try_with(Arc::clone).unwrap_or_else(|_| Arc::new(|_| Ok(())))
}

/// Whether it is a client's change. A run only publishes what has been saved, and an update must not be refused after that.
pub(crate) fn is_guarded(command: &Command) -> bool {
    !matches!(command, Command::Runs(RunCommand::StartRun { rebuild: false, .. }))
        && Ordering::of(command).is_some_and(|it| it.line == Line::Clients)
}
