//! Without a secret, a node answers only under names that it knows.
//!
//! A web page can point its own name at the node's address (DNS rebinding), and its browser then lets it read the
//! answers. But the request still has the page's name in `Host`.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::HOST;
use tessera_node::Node;

use crate::Problem;

pub(crate) async fn check(State(node): State<Arc<Node>>, request: Request) -> Result<Request, Problem> {
    // No browser leaves it out.
    let Some(host) = request.headers().get(HOST) else { return Ok(request) };
    let (config, name) = (&node.config, name_of(host.to_str().unwrap_or("?")));
    let own =
        [&config.listen, &config.advertise].into_iter().chain(&config.seeds).chain(&config.allowed_hosts);
    let mut known = own.map(|address| name_of(address)).chain(["localhost"]);
    if name.parse::<IpAddr>().is_ok() || known.any(|known| known.eq_ignore_ascii_case(name)) {
        return Ok(request);
    }
    let why =
        format!("a node without a secret answers to the name {name} only if that is in its --allow-host");
    Err(Problem::new(StatusCode::FORBIDDEN, why))
}

/// `address` without its port, its brackets or a final dot.
fn name_of(address: &str) -> &str {
    let with_port = address.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok());
    with_port.map_or(address, |(name, _)| name).trim_matches(['[', ']']).trim_end_matches('.')
}
