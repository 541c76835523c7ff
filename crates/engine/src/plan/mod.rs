//! The rule compiler. It does no I/O, and gives built-in rules no special treatment.
//!
//! | step | module | changes with |
//! |---|---|---|
//! | rules become templates, in which shapes are recognised | [`template`] | nothing |
//! | each template gets a table, of its constants and its schema | [`program`], [`table`] | the schema, and equality |
//! | the delta triggers joins | [`joins`], [`instance`] | each round |
//! | each join gets an order, and then a plan in the language of [`steps`] | [`planner`], [`order`], [`compile`] | the sizes of its atoms |
//!
//! Every worker has the same broadcast tables, counts and degrees, and so makes the same plans.

mod change;
mod compile;
mod constants;
mod deletion;
mod describe;
mod estimate;
mod instance;
mod joins;
mod order;
mod planner;
mod program;
mod steps;
mod table;
mod template;
mod upper;

pub(crate) use self::{
    change::RuleChange,
    constants::Constants,
    deletion::Grounds,
    joins::{Joins, Task},
    planner::{Planner, questions_for},
    program::{Equivalence, Functional, Program, Trial},
    steps::{
        Bound, CUT_SHORT, Computation, Evaluation, Grouping, Head, IndexKey, Intersection, Merge, Needed,
        OLDER, Operator, Plan, Probe, Reduction, RowLayout, Seek, Side, Step, Take, Thinning, Trigger, Visit,
    },
    table::Index,
    template::{Atom, Comparison, Predicate, RangeIndex},
    upper::{Clause, Component, Groups, PairTests, Start, UpperProgram},
};
