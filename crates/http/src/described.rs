//! Which parameters a request may have. A route takes those that `openapi.yaml` gives it, and any other is refused before the route sees
//! it. So no route can ignore one, and show or change more than its caller meant.

use std::collections::{BTreeMap, HashMap};
use std::sync::LazyLock;

use axum::extract::MatchedPath;
use axum::http::Method;
use axum::http::request::Parts;
use serde_yaml_ng::Value;
use tessera_rdf::DEFAULT_GRAPH_NAMES;

use crate::Problem;

pub(crate) const DESCRIPTION: &str = include_str!("../openapi.yaml");

/// The names of an operation's parameters, and whether each is a list, which may be repeated.
type Names = BTreeMap<String, bool>;

/// By path, and then by method.
static OPERATIONS: LazyLock<HashMap<String, HashMap<String, Names>>> = LazyLock::new(|| {
    let root: Value = serde_yaml_ng::from_str(DESCRIPTION).expect("the description is YAML");
    let text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    let names = |item: &Value, operation: &Value| {
        let all = [item, operation].into_iter().filter_map(|it| it["parameters"].as_sequence()).flatten();
        let in_query = all.map(|it| resolve(&root, it)).filter(|it| it["in"] == "query");
        let form = &operation["requestBody"]["content"]["application/x-www-form-urlencoded"]["schema"];
        let schemas = in_query.map(|it| (&it["name"], &it["schema"])).chain(entries(&form["properties"]));
        schemas.map(|(name, schema)| (text(name), resolve(&root, schema)["type"] == "array")).collect()
    };
    let operations =
        |item| entries(item).map(|(key, it)| (text(key).to_uppercase(), names(item, it))).collect();
    entries(&root["paths"]).map(|(path, item)| (text(path), operations(item))).collect()
});

fn entries(value: &Value) -> impl Iterator<Item = (&Value, &Value)> {
    value.as_mapping().into_iter().flatten()
}

fn resolve<'a>(root: &'a Value, value: &'a Value) -> &'a Value {
    value["$ref"].as_str().map_or(value, |to| to.split('/').skip(1).fold(root, |at, key| &at[key]))
}

/// What a request does.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Effect {
    Reads,
    Writes,
}

/// The parameters that one request may have.
pub(crate) struct Taken<'a> {
    path: &'a str,
    names: &'static Names,
    effect: Effect,
}

impl<'a> Taken<'a> {
    /// `None` for a request that has no operation, and for the console's page, whose address is its script's to read.
    pub fn by(head: &'a Parts, effect: Effect) -> Option<Self> {
        let path = head.extensions.get::<MatchedPath>()?.as_str();
        let method = if head.method == Method::HEAD { "GET" } else { head.method.as_str() };
        let names = OPERATIONS.get(path).filter(|_| path != "/")?.get(method)?;
        Some(Self { path, names, effect })
    }

    /// Of the parameters in a URL and its form, gives those that are to be obeyed, still encoded. Only a list comes more than once.
    pub fn select<'b>(&self, encoded: &[&'b [u8]]) -> Result<Vec<&'b [u8]>, Problem> {
        let (mut selected, mut values) = (Vec::new(), HashMap::new());
        for pair in encoded.iter().flat_map(|it| it.split(|byte| *byte == b'&')) {
            let Some((name, value)) = form_urlencoded::parse(pair).next() else { continue };
            match (self.names.get(&*name).filter(|_| self.obeys(&name)), values.get(&name)) {
                (None, _) if self.is_harmless(&name, &value) => {}
                (None, _) => return Err(self.refusal(&self.not_taken(&name))),
                (Some(false), Some(earlier)) if *earlier == value => {}
                (Some(false), Some(_)) => {
                    return Err(self.refusal(&format!("the parameter `{name}` has two different values")));
                }
                (Some(_), _) => {
                    selected.push(pair);
                    values.insert(name, value);
                }
            }
        }
        Ok(selected)
    }

    /// Queries and updates share one operation.
    fn obeys(&self, name: &str) -> bool {
        self.path != "/sparql"
            || match name {
                "version" | "at" | "plan" | "default-graph-uri" | "named-graph-uri" => {
                    self.effect == Effect::Reads
                }
                "using-graph-uri" | "using-named-graph-uri" | "default-graph" | "wait" => {
                    self.effect == Effect::Writes
                }
                _ => true,
            }
    }

    /// Whether this is one that common clients add, and that asks for no other data than they get without it.
    fn is_harmless(&self, name: &str, value: &str) -> bool {
        match (self.effect, self.path, name) {
            // They name the format of the answer.
            (_, _, "format" | "output" | "results") => true,
            (Effect::Writes, "/sparql", "default-graph-uri") => DEFAULT_GRAPH_NAMES.contains(&value),
            (Effect::Writes, ..) => false,
            // Virtuoso's form, and Fuseki's.
            (_, "/sparql", "debug" | "run" | "log_debug_info" | "signal_void" | "signal_unconnected")
            | (_, "/sparql", "CXML_redir_for_subjs" | "CXML_redir_for_hrefs" | "force-accept" | "stylesheet")
            // A scraper picks out its own metrics anyway, and a probe reads only the status.
            | (_, "/metrics", "name[]" | "collect[]")
            | (_, "/healthz" | "/readyz", "verbose") => true,
            // These ask for what a query does anyway.
            (_, "/sparql", "queryLn") => value.eq_ignore_ascii_case("sparql"),
            (_, "/sparql", "should-sponge") => value.is_empty(),
            (_, "/sparql", "sameAs") => value == "true",
            (_, "/sparql", "default-graph") => value == "all",
            (_, "/sparql", "wait") => value == "false",
            _ => is_against_caches(name, value),
        }
    }

    fn not_taken(&self, name: &str) -> String {
        let advice = match (self.effect, name) {
            (Effect::Writes, "default-graph-uri" | "named-graph-uri") if self.path == "/sparql" => {
                "Name the graph in the update, with WITH or GRAPH".to_owned()
            }
            (Effect::Reads, "update") => "An update must be a POST".to_owned(),
            (_, "dataset") => "To name a dataset, put /datasets/NAME before the path".to_owned(),
            (Effect::Reads, "graph") if self.path == "/sparql" => {
                "Name the graph with FROM or `default-graph-uri`".to_owned()
            }
            _ if self.names.is_empty() => "It takes none".to_owned(),
            _ => {
                let names = self.names.keys().map(String::as_str).filter(|it| self.obeys(it));
                format!("It takes {}", Vec::from_iter(names).join(", "))
            }
        };
        format!("this request takes no parameter `{name}`. {advice}")
    }

    fn refusal(&self, why: &str) -> Problem {
        let start = if self.effect == Effect::Writes { "nothing was changed, as " } else { "" };
        Problem::bad_request(format!("{start}{why}"))
    }
}

/// Whether a parameter only makes its URL differ from earlier ones.
fn is_against_caches(name: &str, value: &str) -> bool {
    const NAMES: [&str; 12] = [
        "",
        "t",
        "ts",
        "dc",
        "cb",
        "nocache",
        "cachebust",
        "cachebuster",
        "preventcache",
        "rand",
        "random",
        "nonce",
    ];
    let is_bare_number = value.is_empty() && name.bytes().all(|it| it.is_ascii_digit() || it == b'.');
    is_bare_number
        || (!name.is_empty() && NAMES.contains(&&*name.to_ascii_lowercase().replace(['_', '-'], "")))
}
