//! Which nodes answer heartbeats, yet are so slow that the others should work around them.
//!
//! From outside, a slow node cannot be told from those who are waiting for it. So each node measures itself
//! and puts the result in its reply to each heartbeat. The leader compares them, and pushes its verdict to all. A node that
//! is only short of CPU is *relieved*, which the catalog records, and keeps its files. Any other is *unfit* for those too. A wrong
//! verdict costs only speed.

pub mod cpu;
pub mod link;
mod loss;
pub mod relief;
mod stalls;
pub mod strain;
pub mod verdict;
