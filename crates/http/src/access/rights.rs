//! What a caller may do. A token of tessera's own says that itself, and for a provider's token the catalog's grants do.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tessera_api::SettingKind;
use tessera_catalog::{Catalog, Refusal};
use tessera_ingest::Graphs;
use tessera_node::now_ms;

use crate::Problem;
use crate::in_draft::check_name;

/// A token must fit the head of a request.
const NAMES_BYTES_MAX: usize = 8 << 10;

/// What a token allows. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Query, export and look at the cluster's state
    Read,
    /// Also add and withdraw batches, update, and start runs
    Write,
    /// Also create and change the cluster
    Admin,
}

impl Role {
    /// Fails unless this role includes the one that is `needed`.
    pub(crate) fn require(self, needed: Self) -> Result<(), Problem> {
        let refusal =
            || Problem::new(StatusCode::FORBIDDEN, format!("this needs the role {needed:?}").to_lowercase());
        if self >= needed { Ok(()) } else { Err(refusal()) }
    }
}

/// What one token says, or what one group is granted.
#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Rights {
    /// What it allows
    #[arg(long)]
    pub role: Role,
    /// Let it read only this dataset and, without --graphs, change only the dataset's graphs. May be repeated
    #[arg(long = "dataset", value_name = "NAME")]
    #[serde(default)]
    pub datasets: Vec<String>,
    /// Let it change only these graphs: an IRI, or the start of one followed by *. May be repeated
    #[arg(long, value_name = "PATTERN", num_args = 1..)]
    #[serde(default)]
    pub graphs: Vec<String>,
}

impl From<Role> for Rights {
    fn from(role: Role) -> Self {
        Self { role, datasets: Vec::new(), graphs: Vec::new() }
    }
}

impl Rights {
    /// Refuses rights that would not do what they seem to.
    pub fn checked(self) -> Result<Self, String> {
        if self.role == Role::Admin && self.is_confined() {
            return Err("the role admin cannot be confined, since it could lift that".into());
        }
        if self.role == Role::Read && !self.graphs.is_empty() {
            return Err(
                "graphs say what the role write may change. What may be read is said by datasets".into()
            );
        }
        if self.datasets.iter().chain(&self.graphs).map(String::len).sum::<usize>() > NAMES_BYTES_MAX {
            return Err(format!("the datasets and patterns have at most {} KiB", NAMES_BYTES_MAX >> 10));
        }
        self.datasets.iter().try_for_each(|name| check_name("dataset", name)).map_err(|it| it.to_string())?;
        let graphs =
            crate::protection::patterns(self.graphs.into_iter().collect()).map_err(|it| it.to_string())?.0;
        Ok(Self { graphs, ..self })
    }

    pub(super) fn is_confined(&self) -> bool {
        !self.datasets.is_empty() || !self.graphs.is_empty()
    }
}

/// What a valid token says of its holder.
pub(super) struct Identity {
    pub name: Option<String>,
    pub entitlement: Entitlement,
    /// Less than `Admin` if a browser may have sent the token on another page's behalf.
    pub role_max: Role,
    /// When the token ends, in seconds of Unix time.
    pub expiry: u64,
}

pub(super) enum Entitlement {
    Own(Rights),
    /// The rights are those that the catalog grants these groups.
    Groups(Vec<String>),
}

impl Identity {
    pub fn new(name: Option<String>, entitlement: Entitlement, expiry: u64) -> Self {
        Self { name, entitlement, role_max: Role::Admin, expiry }
    }

    pub fn time_left(&self) -> Duration {
        Duration::from_millis(self.expiry.saturating_mul(1000).saturating_sub(now_ms()))
    }

    pub fn is_revoked(&self, catalog: &Catalog) -> bool {
        self.name.iter().any(|name| catalog.is_revoked(name))
    }

    /// Several grants add up: it may read what any of them reads, and change what any of them changes.
    pub fn reach(&self, catalog: &Catalog) -> Result<Reach, Refusal> {
        if self.is_revoked(catalog) {
            return Err(Refusal::Unauthorized("the token has been revoked".into()));
        } else if self.time_left().is_zero() {
            return Err(Refusal::Unauthorized("the token has expired".into()));
        }
        let granted = |group: &String| {
            let known = catalog.known_values(SettingKind::Grant, group);
            let known = known.map(|value| serde_json::from_str::<Rights>(value?).ok());
            known.min_by_key(|rights| rights.as_ref().map(|it| it.role))?
        };
        let all: &[Rights] = match &self.entitlement {
            Entitlement::Own(rights) => std::slice::from_ref(rights),
            Entitlement::Groups(groups) => &Vec::from_iter(groups.iter().filter_map(granted)),
        };
        let role = all.iter().map(|rights| rights.role).max().ok_or_else(|| {
            Refusal::Forbidden(
                "no group in the token has been granted anything; see `tessera admin grant`".into(),
            )
        })?;
        let read_by = |rights: &Rights| {
            Vec::from_iter(rights.datasets.iter().flat_map(|name| graphs_of(catalog, name)))
        };
        let written_by =
            |rights: &Rights| if rights.graphs.is_empty() { read_by(rights) } else { rights.graphs.clone() };
        let writing = || all.iter().filter(|rights| rights.role >= Role::Write);
        let mut reach = Reach {
            role: role.min(self.role_max),
            datasets: None,
            readable: Graphs::ALL,
            writable: Graphs::ALL,
            drafting: None,
        };
        if all.iter().all(|rights| !rights.datasets.is_empty()) {
            reach.datasets = Some(all.iter().flat_map(|rights| rights.datasets.clone()).collect());
            reach.readable = Graphs::matching(all.iter().flat_map(read_by).collect());
        }
        if role >= Role::Write && writing().all(Rights::is_confined) {
            reach.writable = Graphs::matching(writing().flat_map(written_by).collect());
        }
        let drafting = || writing().filter(|rights| rights.datasets.is_empty());
        if drafting().any(|rights| !rights.is_confined()) {
            reach.drafting = Some(Graphs::ALL);
        } else if drafting().next().is_some() {
            reach.drafting = Some(Graphs::matching(drafting().flat_map(written_by).collect()));
        }
        Ok(reach)
    }
}

/// The patterns of a dataset. One that does not exist has none.
fn graphs_of(catalog: &Catalog, name: &str) -> Vec<String> {
    catalog.dataset(name).map(|dataset| dataset.definition.graphs.0.clone()).unwrap_or_default()
}

/// All that one caller may do.
#[derive(Clone, PartialEq)]
pub(crate) struct Reach {
    pub role: Role,
    /// The datasets that it may read, unless it may read everything.
    pub datasets: Option<BTreeSet<String>>,
    /// Their graphs.
    pub readable: Graphs,
    /// The graphs that it may change, if its role lets it change any.
    pub writable: Graphs,
    /// Those that it may change in drafts, if it may use any. That takes one grant that both writes and reads everything.
    pub(super) drafting: Option<Graphs>,
}

impl Reach {
    pub(super) fn includes(&self, other: &Self) -> bool {
        self.role >= other.role
            && self
                .datasets
                .as_ref()
                .is_none_or(|own| other.datasets.as_ref().is_some_and(|it| it.is_subset(own)))
            && self.readable.include(&other.readable)
            && (other.role < Role::Write || self.writable.include(&other.writable))
            && (other.role < Role::Write
                || other
                    .drafting
                    .as_ref()
                    .is_none_or(|it| self.drafting.as_ref().is_some_and(|own| own.include(it))))
    }

    pub fn is_confined(&self) -> bool {
        self.datasets.is_some() || !self.writable.is_all()
    }

    /// Fails if it is confined. The message names `what` it has asked for.
    pub fn require_unconfined(&self, what: &str) -> Result<(), Problem> {
        if self.is_confined() {
            return Err(Problem::forbidden(format!("{what} is closed to a token that is confined")));
        }
        Ok(())
    }
}
