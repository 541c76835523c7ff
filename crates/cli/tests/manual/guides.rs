//! Runs the `sh` blocks of each page as one script, on a new cluster.
//!
//! Every command must succeed, but one that ends in `# fails` must exit with 1. One that ends in `# keeps running`
//! goes to the background. Each line of a `text output` block must be printed, unless it has a `…`.
//! A block that needs what a test lacks, such as other machines, is marked `sh no-run`.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Stdio};

use regex::{Captures, Regex};
use tessera_testkit::cluster::{Cluster, wait_until};

use crate::BINARY;
use crate::page::{Page, assert_none, files, root};

/// The background jobs end with the script, which waits at its end until stdin is closed.
fn script(page: &Page, cluster: &Cluster) -> String {
    let lines = page.lines_of("sh").map(|line| match line.rsplit_once(" # ") {
        Some((command, "fails")) => format!("status=0; {command} || status=$?; test $status = 1"),
        Some((command, "keeps running")) => format!("{command} &"),
        // Bash goes on after a failure to the left of `&&`.
        _ => line.replace(" && ", "; "),
    });
    let [first, second] = [0, 10].map(|node| cluster.address(node).replace("127.0.0.1:", ""));
    let commands = Vec::from_iter(lines).join("\n").replace("up --data", "up --port 7400 --data");
    let port = |found: &Captures| if &found[0] == "7400" { &first } else { &second };
    let commands = Regex::new("7400|7500").unwrap().replace_all(&commands, port);
    format!("trap 'jobs -pr | xargs -r kill; wait' EXIT\nset -exo pipefail\n{commands}\ntouch ended\ncat")
}

/// Follows a page in the cluster's folder.
fn follow(page: &str, cluster: &Cluster) {
    let (page, folder) = (Page::read(format!("docs/{page}.md")), cluster.directory());
    symlink(root().join("examples"), folder.join("examples")).unwrap();
    let programs = [Some(BINARY.into()), std::env::var_os("TESSERA_PYTHON")].into_iter().flatten();
    let folders = programs.map(|program| Path::new(&program).parent().unwrap().to_owned());
    let path = std::env::var_os("PATH").unwrap();
    let [stdout, stderr] = ["stdout", "stderr"].map(|name| folder.join(name));
    let mut bash = Command::new("bash");
    bash.args(["-c", &script(&page, cluster)]).current_dir(folder).envs(cluster.environment.clone());
    bash.env("PATH", std::env::join_paths(folders.chain(std::env::split_paths(&path))).unwrap());
    bash.env("TESSERA_URL", cluster.url(0, "")).stdin(Stdio::piped());
    bash.stdout(File::create(&stdout).unwrap()).stderr(File::create(&stderr).unwrap());
    let printed = || fs::read_to_string(&stdout).unwrap();
    let mut bash = scopeguard::guard(bash.spawn().unwrap(), |mut bash| {
        bash.wait().unwrap();
        println!("{}{}", printed(), fs::read_to_string(&stderr).unwrap());
    });
    wait_until("the commands have ended", || {
        assert_eq!(bash.try_wait().unwrap(), None, "a command has failed");
        folder.join("ended").exists()
    });
    for line in page.lines_of("text output").filter(|line| !line.contains('…')) {
        wait_until(&format!("this is printed: {line}"), || printed().contains(line));
    }
}

fn on_a_cluster(page: &str) {
    follow(page, &Cluster::start(BINARY, 1));
}

fn with_a_secret(page: &str) {
    follow(page, &cluster_with_a_secret());
}

fn cluster_with_a_secret() -> Cluster {
    let mut cluster = Cluster::stopped(BINARY, 1);
    let secret = cluster.directory().join("secret").display().to_string();
    fs::write(&secret, "the secret of the manual's cluster").unwrap();
    cluster.environment.push(("TESSERA_SECRET_FILE".into(), secret));
    let token = cluster.tessera(&["token", "--role", "admin"]);
    cluster.environment.push(("TESSERA_TOKEN".into(), token.trim().into()));
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", "1"]);
    cluster
}

fn with_client_libraries(page: &str) {
    let (Some(jars), Some(_)) = (tessera_testkit::jena(), tessera_testkit::python()) else { return };
    let mut cluster = cluster_with_a_secret();
    cluster.environment.push(("JARS".into(), jars.display().to_string()));
    follow(page, &cluster);
}

/// The page starts its own cluster. Its download is replaced by a copy, in N-Triples.
fn with_the_gene_ontology(page: &str) {
    let Some(copy) = tessera_testkit::shared("data/real/go-nucleus.nt.gz") else { return };
    let cluster = Cluster::stopped(BINARY, 3);
    let mut triples = flate2::read::GzDecoder::new(File::open(copy).unwrap());
    let mut download = File::create(cluster.directory().join("go-nucleus.owl")).unwrap();
    std::io::copy(&mut triples, &mut download).unwrap();
    follow(page, &cluster);
}

macro_rules! pages {
    ($($test:ident: $page:literal $setting:ident,)*) => {
        const PAGES: &[&str] = &[$($page),*];
        $(#[test] fn $test() { $setting($page) })*
    };
}

pages! {
    tutorial: "tutorial" with_the_gene_ontology,
    clients: "guides/clients" with_client_libraries,
    clinical_rules: "guides/clinical-rules" on_a_cluster,
    corrections: "guides/corrections" on_a_cluster,
    datasets: "guides/datasets" with_a_secret,
    drafts: "guides/drafts" on_a_cluster,
    erasing: "guides/erasing" on_a_cluster,
    following_changes: "guides/following-changes" on_a_cluster,
    loading: "guides/loading" on_a_cluster,
    nightly_job: "guides/nightly-job" on_a_cluster,
    owl_el: "guides/owl-el" on_a_cluster,
    proofs: "guides/proofs" on_a_cluster,
    querying: "guides/querying" on_a_cluster,
    shapes: "guides/shapes" on_a_cluster,
    sparql_rl: "guides/sparql-rl" on_a_cluster,
    tables: "guides/tables" on_a_cluster,
    access: "operating/access" with_a_secret,
    backup: "operating/backup" on_a_cluster,
    maintenance: "operating/maintenance" on_a_cluster,
    rules: "reference/rules" on_a_cluster,
    updates: "reference/updates" on_a_cluster,
}

#[test]
fn no_guide_with_commands_is_left_out() {
    let pages = files("docs/guides", &["md"]).into_iter().chain(files("docs/operating", &["md"]));
    let pages = pages.filter(|path| Page::read(path).lines_of("sh").next().is_some());
    let left_out = pages.filter(|path| !PAGES.iter().any(|page| path.with_extension("").ends_with(page)));
    assert_none(&Vec::from_iter(left_out.map(|path| path.display().to_string())));
}
