//! Tables in and out. A [`ParquetWriter`] turns quads and the answers of queries into typed columns.

mod parquet_out;

pub use parquet_out::{ParquetWriter, Rows};
