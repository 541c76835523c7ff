//! Tables in and out, without a cluster.

mod dialects;
mod mappings;
mod parquet_out;
mod suites;
mod values;

const XSD: &str = "http://www.w3.org/2001/XMLSchema#";
