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

    /// Adds a graph. If the patterns then take more than `bytes_max`, the longest are cut short, and so cover more.
    pub fn add_within(&mut self, iri: &str, bytes_max: usize) {
        if self.covers(iri) {
            return;
        }
        self.0.push(iri.to_owned());
        while self.0.iter().map(|it| size_of::<String>() + it.len()).sum::<usize>() > bytes_max {
            let longest = self.0.iter().map(String::len).max().unwrap_or(0);
            for pattern in self.0.iter_mut().filter(|it| it.len() == longest) {
                pattern.replace_range(pattern.floor_char_boundary(longest.saturating_sub(2)).., "*");
            }
            self.0.sort_unstable();
            self.0.dedup();
        }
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

#[test]
fn many_graphs_are_covered_by_few_patterns_that_still_leave_out_others() {
    let iris = Vec::from_iter((0..5000).map(|n| format!("http://example.org/patient/é{}", n * 7919 % 5000)));
    let mut patterns = GraphPatterns::default();
    iris.iter().for_each(|iri| patterns.add_within(iri, 1024));
    assert!(patterns.0.len() < 20 && iris.iter().all(|iri| patterns.covers(iri)), "{patterns:?}");
    assert!(!patterns.covers("http://example.org/public"));
}
