//! What browsers and other people's programs rely on: the console, and the description of the API.

mod console;
mod openapi;

use tessera_testkit::cluster::Cluster;

/// Three nodes that want tokens. The cluster is yet to be created.
fn cluster_with_a_secret() -> Cluster {
    let mut cluster = Cluster::stopped(env!("CARGO_BIN_EXE_tessera"), 3);
    let secret = cluster.directory().join("secret");
    std::fs::write(&secret, "a secret that is long enough").unwrap();
    cluster.environment.push(("TESSERA_SECRET_FILE".into(), secret.display().to_string()));
    cluster.environment.push(("TESSERA_TOKEN".into(), token(&cluster, "admin")));
    cluster.start_all();
    cluster
}

fn token(cluster: &Cluster, role: &str) -> String {
    cluster.tessera(&["token", "--role", role]).trim().to_owned()
}
