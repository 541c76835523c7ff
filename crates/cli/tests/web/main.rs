//! What browsers and other people's programs rely on: the console, the description of the API, and who may use what.

mod audit;
mod confined_readers;
mod confined_writers;
mod console;
mod guards;
mod headers;
mod holder;
mod login;
mod openapi;
mod own_ids;
mod without_quorum;

use tessera_testkit::cluster::Cluster;

use self::holder::Holder;

/// Nodes that want tokens, and have yet to be started.
fn guarded_cluster(nodes: usize) -> Cluster {
    let mut cluster = Cluster::stopped(env!("CARGO_BIN_EXE_tessera"), nodes);
    let secret = cluster.directory().join("secret");
    std::fs::write(&secret, "a secret that is long enough").unwrap();
    cluster.environment.push(("TESSERA_SECRET_FILE".into(), secret.display().to_string()));
    cluster.environment.push(("TESSERA_TOKEN".into(), token(&cluster, "admin")));
    cluster.environment.push(("TESSERA_LOG_JSON".into(), "true".into()));
    cluster
}

/// Three of those that are running. The cluster is yet to be created.
fn cluster_with_a_secret() -> Cluster {
    let mut cluster = guarded_cluster(3);
    cluster.start_all();
    cluster
}

fn created_cluster(nodes: usize) -> Cluster {
    let mut cluster = guarded_cluster(nodes);
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", &nodes.to_string()]);
    cluster
}

/// `rights` are the words after `tessera token --role`.
fn token(cluster: &Cluster, rights: &str) -> String {
    cluster
        .tessera(&Vec::from_iter(["token", "--role"].into_iter().chain(rights.split(' '))))
        .trim()
        .to_owned()
}
