//! Sets of graphs, as datasets, protection and tokens name them.

use serde::{Deserialize, Serialize};

/// Each is the IRI of a graph, or the start of one followed by `*`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct GraphPatterns(pub Vec<String>);

impl GraphPatterns {
    /// Whether the graph with this IRI is among them.
    pub fn covers(&self, iri: &str) -> bool {
        self.0.iter().any(|pattern| Self::matches(pattern, iri))
    }

    /// The same for one pattern.
    pub fn matches(pattern: &str, iri: &str) -> bool {
        pattern.strip_suffix('*').map_or(iri == pattern, |start| iri.starts_with(start))
    }

    /// Whether some graph may be among both.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().any(|it| other.covers(it)) || other.0.iter().any(|it| self.covers(it))
    }
}

#[test]
fn patterns_overlap_if_one_graph_can_match_both() {
    let cases = [
        ("x:a", "x:a", true),
        ("x:a", "x:ab", false),
        ("x:a*", "x:a", true),
        ("x:a*", "x:ab*", true),
        ("x:ab*", "x:a", false),
        ("x:a*", "x:b*", false),
        ("*", "x:b*", true),
    ];
    for (one, other, expected) in cases {
        let [one, other] = [one, other].map(|it| GraphPatterns(vec![it.to_owned()]));
        assert_eq!([one.overlaps(&other), other.overlaps(&one)], [expected; 2], "{one:?} and {other:?}");
    }
}
