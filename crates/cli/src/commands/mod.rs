//! The commands. Each module has its `Args` and a `run` that takes them.

mod access;
mod admin;
mod attempt;
mod backup;
mod batches;
mod bench;
mod catch_up;
mod completions;
mod corrections;
mod dataset;
mod demo;
mod draft;
mod erase;
mod erase_filter;
mod erase_formerly;
mod erase_places;
mod erase_requests;
mod erase_search;
mod erase_waves;
mod expect;
mod explain;
mod export;
mod follow;
mod generate;
mod graphs;
mod ingest;
mod init;
mod inputs;
mod machine;
mod map;
mod node;
mod queries;
mod query;
mod query_load;
mod reason;
mod reference;
mod report;
mod run;
mod search;
mod sources;
mod status;
mod tag;
mod token;
mod up;
mod update;
mod validate;
mod verify;
mod withdraw;

pub use self::export::Part;
pub use self::query::Destination;
pub use explain::in_n_triples;

/// A distributed reasoner: computes every fact that a rule set implies over an RDF graph.
#[derive(clap::Parser)]
#[command(name = "tessera", version)]
pub enum Command {
    /// Compute a closure on this machine, with the cluster's own engine
    Reason(reason::Args),
    /// Compute a closure with the plain single-threaded reasoner that the engine is checked against
    Reference(reference::Args),
    /// Write a synthetic graph of universities and biology as N-Triples
    Generate(generate::Args),
    /// Start a whole cluster on this machine, and stay in the foreground
    Up(up::Args),
    /// Run one node of a cluster
    Node(Box<node::Args>),
    /// Create a cluster, once its nodes have appeared
    Init(init::Args),
    /// Save files in a cluster, each as one batch or all as one release
    Ingest(ingest::Args),
    /// Turn tables into triples by an RML mapping, without a cluster
    Map(map::Args),
    /// List the batches in the order in which they take effect, with sizes, dates and senders; or show what one contained
    Batches(batches::Args),
    /// List the graphs of a version, with their sizes and the batches that last named them
    Graphs(graphs::Args),
    /// List the sources, each with its latest release
    Sources(sources::Args),
    /// List the edits of sources' graphs, with their reasons and what the sources now say; or retire one
    Corrections(corrections::Args),
    /// Publish the next version, with every saved batch, and wait for it
    Run(run::Args),
    /// Show what a run changed: by rule, by predicate, and which cliques are large, grew suddenly or split
    Report(report::Args),
    /// Show the state of a cluster
    Status(status::Args),
    /// Ask a SPARQL query
    Query(query::Args),
    /// List the queries that are running on any node, or cancel one
    Queries(queries::Args),
    /// Change the data with a SPARQL update, and wait for a version that holds it
    Update(update::Args),
    /// List, publish or discard drafts: changes that nobody else sees until they are published together
    #[command(subcommand)]
    Draft(draft::Args),
    /// Create, list or drop datasets: sets of graphs, each with a closure of its own
    #[command(subcommand)]
    Dataset(dataset::Args),
    /// Give a version a name, and keep it until that is deleted; or list such tags
    Tag(tag::Args),
    /// Find things by their labels and synonyms
    Search(search::Args),
    /// Measure latency under a steady load of checked queries, on a cluster that holds generated data
    QueryLoad(query_load::Args),
    /// Write the closure of a version, or what it asserts or infers
    Export(export::ExportArgs),
    /// Write what changed between two versions, as an RDF Patch
    Diff(export::DiffArgs),
    /// Show why a fact holds, down to asserted triples and their batches
    Explain(explain::Args),
    /// Check files, or a version of a cluster, against SHACL shapes
    Validate(validate::Args),
    /// Check a version against its checksums, its batches and its rules, and print its fingerprint
    Verify(verify::Args),
    /// Leave a batch out from the next version on
    Withdraw(withdraw::Args),
    /// Show all that is asserted about some terms, such as a person, and then delete it and purge
    Erase(erase::Args),
    /// Copy the batches and the catalog to a directory or to S3, adding only what is new
    Backup(backup::Args),
    /// Fill an empty cluster, of any size, from a backup; or give a cluster back the batches that it has lost
    Restore(backup::restore::Args),
    /// Make a backup from the data directories of nodes, even if the catalog is lost
    Salvage(backup::salvage::Args),
    /// Make a token for a cluster that has a secret
    Token(token::Args),
    /// Change a cluster's nodes, rules, shapes, access or archive, or what it keeps; or purge it
    #[command(subcommand)]
    Admin(admin::Args),
    /// Time the nightly job on a generated graph, here or on a running cluster, and check its answers
    Bench(bench::Args),
    /// Print a script that completes these commands in a shell
    Completions(completions::Args),
    /// Reason for the node that started this process
    #[command(hide = true)]
    Attempt,
    /// Work on untrusted text for the process that started this one
    #[command(hide = true)]
    Sandbox,
}

impl Command {
    /// Carries the command out.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Reason(args) => reason::run(args),
            Self::Reference(args) => reference::run(args),
            Self::Generate(args) => generate::run(args),
            Self::Up(args) => up::run(args),
            Self::Node(args) => node::run(*args),
            Self::Init(args) => init::run(args),
            Self::Ingest(args) => ingest::run(args),
            Self::Batches(args) => batches::run(args),
            Self::Graphs(args) => graphs::run(args),
            Self::Sources(args) => sources::run(args),
            Self::Corrections(args) => corrections::run(args),
            Self::Run(args) => run::run(args),
            Self::Report(args) => report::run(args),
            Self::Status(args) => status::run(args),
            Self::Query(args) => query::run(args),
            Self::Queries(args) => queries::run(args),
            Self::Update(args) => update::run(args),
            Self::Draft(args) => draft::run(args),
            Self::Dataset(args) => dataset::run(args),
            Self::Tag(args) => tag::run(args),
            Self::Search(args) => search::run(args),
            Self::QueryLoad(args) => query_load::run(args),
            Self::Map(args) => map::run(args),
            Self::Export(args) => export::run(args),
            Self::Diff(args) => export::diff(args),
            Self::Explain(args) => explain::run(args),
            Self::Validate(args) => validate::run(args),
            Self::Verify(args) => verify::run(args),
            Self::Withdraw(args) => withdraw::run(args),
            Self::Erase(args) => erase::run(args),
            Self::Backup(args) => backup::run(args),
            Self::Restore(args) => backup::restore::run(args),
            Self::Salvage(args) => backup::salvage::run(args),
            Self::Token(args) => token::run(args),
            Self::Admin(args) => admin::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Completions(args) => completions::run(args),
            Self::Attempt => attempt::run(),
            Self::Sandbox => Ok(tessera_server::serve_as_sandbox()?),
        }
    }
}

#[test]
fn the_arguments_are_consistent() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
