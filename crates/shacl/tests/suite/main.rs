//! Validation against the W3C's tests, against pySHACL, and of changes against that of everything.

mod changes;
mod counts;
mod examples;
mod fixture;
mod oracle;
mod random;
mod w3c;
