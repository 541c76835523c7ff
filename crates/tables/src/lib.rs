//! Tables in and out. A [`Mapping`] turns CSV, Parquet and JSON into triples, and a [`ParquetWriter`] turns quads and the answers of
//! queries into typed columns.

mod parquet_out;
mod rml;
mod xsd;

pub use parquet_out::{ParquetWriter, Rows};
pub use rml::{Error, Findings, Mapping, Settings};
