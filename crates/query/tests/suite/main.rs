//! Reads closures that the engine has built, all in one process.

mod alias_counts;
mod base;
mod changes;
mod cliffs;
mod cost;
mod diff;
mod ends;
mod exists;
mod first_questions;
mod fixture;
mod hostile;
mod ignored;
mod influence;
mod labels;
mod languages;
mod paging;
mod planning;
mod random;
mod random_query;
mod stages;
mod standard;
mod value_tests;
