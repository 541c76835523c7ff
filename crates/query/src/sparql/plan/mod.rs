//! A query, ready to run: a list of steps, each of which turns a stream of rows into another.
//!
//! Most steps extend or test the rows that reach them, so whatever comes first drives the look-ups of what
//! follows. The others are *sources*: they run a plan of their own and only ever come first.

mod path;
mod place;

use std::cell::Cell;

use serde::{Deserialize, Serialize};
use tessera_expression::{Formula, ValueRange};
use tessera_store::Id;

pub(super) use self::path::{Automaton, Edge, EdgeLabel, Path};
pub(super) use self::place::Place;
use super::dataset::DatasetIds;
use super::row::{Term, Var, Vars};
use super::shuffle::TaskShare;
use crate::View;
use crate::request::counts::CliqueRanges;
use crate::request::search::{ClauseKind, Scope};

pub(super) type Plan = Vec<Step>;

pub(super) struct CompiledQuery {
    pub view: View,
    pub dataset: DatasetIds,
    pub plan: Plan,
    pub output: QueryForm,
    /// What each variable is called.
    pub names: Vec<String>,
    pub now: oxsdatatypes::DateTime,
    /// The variables that break the ties of its last sort by their terms. The others do by their keys, and so in another order.
    pub sorted_as_terms: Vars,
    /// Whether its joins with language tags ignore case, since the data has capitals.
    pub has_caseless_joins: bool,
}

/// What becomes of the rows.
pub(super) enum QueryForm {
    Select(Vec<(oxrdf::Variable, Var)>),
    Ask,
    /// The template, and those of its variables that stand for a new blank node in each solution.
    Construct {
        template: Vec<[Place; 3]>,
        fresh: Vec<Var>,
    },
}

impl QueryForm {
    /// The variables whose terms are written.
    pub fn variables(&self) -> Vec<Var> {
        match self {
            Self::Select(columns) => columns.iter().map(|&(_, variable)| variable).collect(),
            Self::Ask => Vec::new(),
            Self::Construct { template, .. } => {
                template.iter().flatten().filter_map(Place::variable).collect()
            }
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Step {
    Match(Match),
    /// A step that looks in partitions, but only for what it first finds in that of the task.
    Scan(Box<Step>),
    Graph(Box<GraphStep>),
    Path(Box<Path>),
    /// Binds the variable, where it is not bound, to each term of the closure that may pass the filter which follows.
    Seek(Var, Seek),
    Join(Join),
    /// Joins with the solutions of another endpoint. The variables that it shares with the rows are decoded.
    Service(Box<Service>),
    Union(Vec<Plan>),
    /// Keeps the rows that the plan cannot extend, beside the extensions of the others.
    Optional(Plan),
    /// Keeps the rows that the plan can extend.
    With(Plan),
    /// Keeps the rows that the plan cannot extend.
    Without(Plan),
    /// The inside of an EXISTS that has a [`Source::Tested`]. Keeps the rows that the plan can extend, each by itself.
    RowByRow {
        plan: Plan,
        /// Rows that agree on these have the same outcome, if any do.
        reads: Option<Vec<Var>>,
        /// The joins whose tables hold for one row only.
        joins: Vec<usize>,
    },
    Filter(Computation),
    /// A [`Step::DecodeAlike`], and then a filter that the two differ.
    Unequal([Var; 2], Computation),
    Bind(Var, Computation),
    /// Replaces the keys of these variables by each of their terms.
    Decode(Vec<Var>),
    /// The same, but not in the rows where the keys already show that these two differ.
    DecodeAlike([Var; 2]),
    /// Drops the rows in which this decoded variable is no IRI.
    RequireIri(Var),
    /// Repeats each row as often as it counts.
    Repeat,
    /// Unbinds these variables. If `counted`, a row then counts once for each solution it stood for.
    Forget {
        variables: Vec<Var>,
        counted: bool,
    },
    Source(Source),
    /// Counts the solutions that pass. Only a plan that is to be shown has these.
    Measure {
        expected: f64,
        found: Cell<u64>,
    },
}

impl Step {
    /// Its kind and its branches, if it is a join, UNION, OPTIONAL, MINUS or EXISTS of nothing but triple patterns.
    pub fn as_clause(&self) -> Option<(ClauseKind, Vec<&Match>)> {
        fn branches(plan: &[Step]) -> Option<Vec<&Match>> {
            match plan {
                [Step::Match(only)] if only.then.is_empty() => Some(vec![only]),
                [Step::Union(plans)] => {
                    Some(plans.iter().map(|it| branches(it)).collect::<Option<Vec<_>>>()?.concat())
                }
                _ => None,
            }
        }
        Some(match self {
            Self::Optional(plan) => (ClauseKind::Optional, branches(plan)?),
            Self::Unequal(pair, _) => (ClauseKind::Unequal(*pair), Vec::new()),
            Self::With(plan) => (ClauseKind::With, branches(plan)?),
            Self::Without(plan) => (ClauseKind::Without, branches(plan)?),
            _ => (ClauseKind::Join, branches(std::slice::from_ref(self))?),
        })
    }

    /// The plans that are part of it.
    pub fn plans(&self) -> Vec<&Plan> {
        match self {
            Self::Graph(graph) => vec![&graph.plan, &graph.last],
            Self::Join(join) => vec![&join.other],
            Self::Union(plans) => plans.iter().collect(),
            Self::Optional(plan) | Self::With(plan) | Self::Without(plan) | Self::RowByRow { plan, .. } => {
                vec![plan]
            }
            Self::Match(matching) => vec![&matching.then],
            Self::Scan(step) => step.plans(),
            Self::Filter(computation) | Self::Bind(_, computation) => computation.plans(),
            Self::Source(source) => source.input().into_iter().collect(),
            _ => Vec::new(),
        }
    }

    /// The variables that it looks at, if it binds nothing and takes no notice of the others.
    pub fn only_reads(&self) -> Option<Vec<Var>> {
        let read = |input: &Input| match input {
            Input::Read(variable) | Input::Kind(variable) | Input::Compared(variable) => Some(*variable),
            Input::Exists(_) | Input::Renamed(_) => None,
        };
        match self {
            Self::Decode(variables) => Some(variables.clone()),
            Self::DecodeAlike(pair) | Self::Unequal(pair, _) => Some(pair.to_vec()),
            Self::Measure { .. } => Some(Vec::new()),
            Self::RequireIri(variable) => Some(vec![*variable]),
            Self::Filter(test) => test.inputs.iter().map(read).collect(),
            _ => None,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Source {
    /// The values that the [`Join`] around this plan wants rows for.
    Seeds(Vec<Var>),
    /// The terms that these variables have in the row of the [`Step::RowByRow`] around this plan.
    Tested(Vec<Var>),
    Values {
        variables: Vec<Var>,
        rows: Vec<Vec<Option<Term>>>,
    },
    Labels(LabelSearch),
    Distinct {
        input: Plan,
        variables: Vec<Var>,
    },
    /// Only the first `needed` solutions matter.
    Sort {
        input: Plan,
        keys: Vec<(Var, Direction)>,
        needed: Option<usize>,
    },
    /// Enough rows of `input` to have the first `needed` by `key`. It is seeded with the sorted `values`, more of them each time.
    TopK {
        values: Plan,
        key: Var,
        input: Plan,
        needed: usize,
    },
    Slice {
        input: Plan,
        /// For that of a whole query: a plan for the same rows that has its first ones sooner, if there is one.
        quick: Option<Plan>,
        offset: usize,
        limit: Option<usize>,
    },
    Group {
        input: Plan,
        keys: Vec<Var>,
        aggregates: Vec<Aggregate>,
    },
    Shuffled(Shuffled),
}

/// The labels that contain some words. Whether a label is in the active graph is left to the triple pattern that it is joined with.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LabelSearch {
    pub words: Vec<String>,
    /// If the query asks for only so many: the closest.
    pub closest: Option<usize>,
    /// For the label, a property that may have it as a value, and its rank.
    pub variables: [Var; 3],
    /// It is bound for the labels of things that are found by their ids.
    pub thing: Place,
}

/// How a sort takes one of its keys.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Direction {
    Ascending,
    Descending,
    /// In some fixed order that needs no decoding. Such keys come last, and leave no ties between rows that the answer tells apart.
    TieBreak,
}

/// Whether the order of the rows of `plan` follows from their values, and so is the same however they are found.
pub(super) fn is_sorted(plan: &[Step]) -> bool {
    let keeps_order = |step: &Step| {
        matches!(step, Step::Forget { .. } | Step::Decode(_) | Step::Repeat | Step::Measure { .. })
    };
    match plan.split_first() {
        Some((Step::Source(source), rest)) if rest.iter().all(keeps_order) => match source {
            Source::Distinct { input, .. } | Source::Slice { input, .. } => is_sorted(input),
            _ => matches!(source, Source::Sort { .. }),
        },
        _ => false,
    }
}

impl Source {
    /// The plan whose rows it works on, if there is one.
    pub fn input(&self) -> Option<&Plan> {
        match self {
            Self::Distinct { input, .. }
            | Self::Sort { input, .. }
            | Self::TopK { input, .. }
            | Self::Slice { input, .. }
            | Self::Group { input, .. } => Some(input),
            Self::Seeds(_) | Self::Tested(_) | Self::Values { .. } | Self::Labels(_) | Self::Shuffled(_) => {
                None
            }
        }
    }
}

/// Triple patterns, joined by the owners of the data.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Match {
    /// In the order of joining, each with the solutions expected after it.
    pub patterns: Vec<([Place; 3], f64)>,
    /// The first pattern's subjects and objects outside these ranges will be filtered out, so owners may skip them.
    pub keys: [std::ops::Range<Id>; 2],
    /// Steps that follow, which owners do for the matches that need no other partition. Each is a [clause](Step::as_clause).
    pub then: Plan,
    /// Variables that the next step forgets, which owners may count instead of sending.
    pub aggregated: Vec<Var>,
    /// Whether their number matters.
    pub counted: bool,
    pub cliques: CliqueRanges,
    /// Where all its patterns are matched. The graphs are the active ones, or else the named ones.
    pub scope: Scope,
    /// If the query sorts groups of these matches by their size, and keeps so many of the largest.
    pub largest: Option<usize>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Seek {
    Within(ValueRange),
    /// To the value of this decoded variable.
    EqualTo(Var),
    /// The values of two. Unless those are numbers or dates, it binds nothing.
    Between([Var; 2]),
}

impl Match {
    /// Those of its patterns and of its clauses, in order and once each.
    pub fn variables(&self) -> Vec<Var> {
        let clauses =
            self.then.iter().filter_map(Step::as_clause).flat_map(|it| it.1).flat_map(|it| &it.patterns);
        let places = self.patterns.iter().chain(clauses).flat_map(|(places, _)| places);
        let mut variables = Vec::from_iter(places.filter_map(Place::variable).chain(self.scope.variable()));
        for step in &self.then {
            variables.extend(step.only_reads().into_iter().flatten());
        }
        variables.sort_unstable();
        variables.dedup();
        variables
    }
}

/// The inside of `GRAPH`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct GraphStep {
    /// If there is one, the plan is run for each graph that it may be. Otherwise the plan finds the graphs itself.
    pub name: Option<Place>,
    /// Whether that is one of the names of the unnamed graph.
    pub is_unnamed: bool,
    /// Whether the plan makes nothing of a graph that holds nothing.
    pub needs_a_triple: bool,
    pub plan: Plan,
    /// What is left to do with the keys of asserted terms, once the name is bound.
    pub last: Plan,
    /// Variables that hold terms on the way in and out, and whose keys differ between the two sides.
    pub crossing: Vec<Var>,
}

/// A hash join with a plan that must not see the rows so far.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Join {
    /// Tells the joins of one query apart.
    pub number: usize,
    pub other: Plan,
    /// The variables that both sides always bind.
    pub keys: Vec<Var>,
    /// Those of the keys that `other` starts from. If there are none, it is run once and for all rows.
    pub seeds: Vec<Var>,
    /// Those that both sides may bind.
    pub shared: Vec<Var>,
    /// For MINUS: two rows join only if both bind one of these.
    pub overlap: Option<Vec<Var>>,
}

/// A pattern for another endpoint.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Service {
    pub endpoint: Place,
    /// Whether a failure counts as one solution that binds nothing.
    pub silent: bool,
    /// The declaration of the query's base, if the pattern needs that.
    pub prologue: String,
    /// Where the pattern starts in the query.
    pub start: usize,
    /// With its braces, and without prefixes.
    pub text: String,
    /// The variables that its solutions may bind, by their names.
    pub columns: Vec<(String, Var)>,
    /// Those that each solution must bind. The values that a row has for them go with the pattern.
    pub certain: Vec<Var>,
    /// Those that are joined with a language tag, and so may have no capitals.
    pub beside_tags: Vec<(Var, tessera_expression::Counterpart)>,
    /// Those whose values the rest of the query may look at.
    pub observed: Vec<Var>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Aggregate {
    pub output: Var,
    pub function: tessera_expression::Aggregate,
    /// None for `COUNT(*)`, all for `COUNT(DISTINCT *)`, otherwise one.
    pub arguments: Vec<Var>,
    /// Whether rows with unbound arguments count.
    pub of_solutions: bool,
    pub distinct: bool,
}

/// An expression, and where its inputs come from.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Computation {
    pub inputs: Vec<Input>,
    pub formula: Formula,
    pub text: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Input {
    /// The term of a decoded variable.
    Read(Var),
    /// Any term of the same kind, which a key tells without its text.
    Kind(Var),
    /// After [`Step::DecodeAlike`]: its term, or else a number that differs if the key does.
    Compared(Var),
    Exists(Plan),
    /// The canonical name of the term of a decoded variable.
    Renamed(Var),
}

impl Computation {
    fn plans(&self) -> Vec<&Plan> {
        self.inputs
            .iter()
            .filter_map(|input| if let Input::Exists(plan) = input { Some(plan) } else { None })
            .collect()
    }
}

/// The output of an earlier stage, as the source of a plan. It is the first of [`TaskShare::inputs`], unless another is named.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Shuffled {
    Rows(usize),
    /// A row for each group of some partial aggregates.
    Groups {
        keys: Vec<Var>,
        aggregates: Vec<Aggregate>,
    },
    /// The rows of some sorted runs, in order.
    Sorted(Vec<(Var, Direction)>),
    /// The rows of a stage that is started when they are wanted, and only on the node that was asked.
    Gathered {
        plan: Plan,
        shares: Vec<TaskShare>,
    },
}
