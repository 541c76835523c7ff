//! Tables in and out, without a cluster.

mod parquet_out;

const XSD: &str = "http://www.w3.org/2001/XMLSchema#";
