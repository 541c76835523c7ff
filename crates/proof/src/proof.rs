//! A finished proof, and how it is shown to programs and to people.

use std::collections::HashMap;
use std::fmt;
use std::io::{self, Write};

use serde_json::json;

/// Subject, predicate and object in canonical text.
pub type Fact = [String; 3];

/// A lemma that is used twice at each of 40 levels would be written 2^40 times, so beyond this many steps or bytes of
/// terms as a tree, each is written in full only once.
const TREE_STEPS_MAX: u64 = 100_000;
const TREE_BYTES_MAX: u64 = 32 << 20;

/// The rules of equality that replace a subject, a predicate and an object.
pub(crate) const REPLACEMENTS: [&str; 3] = ["eq-rep-s", "eq-rep-p", "eq-rep-o"];

/// The outcome of looking for a proof.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub enum Verdict {
    /// The fact is in the closure, and this is why.
    Proved(Proof),
    /// The fact is not in the closure.
    Absent,
    /// The fact is in the closure but does not follow from its asserted triples: the closure is wrong.
    Unfounded,
}

/// Why a fact holds.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Proof {
    /// Each fact once, after its premises. The last is the one that was asked about.
    pub steps: Vec<Step>,
}

/// One fact of a proof.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Step {
    /// The fact.
    pub fact: Fact,
    /// Why it holds.
    pub reason: Reason,
    /// For a step of `owl-el`, the axioms that it follows from, none of which can be dropped.
    pub axioms: Vec<Axiom>,
    /// For a step of the upper layer, in words: what is absent, what was counted, and what was computed or tested.
    pub conditions: Vec<String>,
}

/// An axiom of OWL that is asserted.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Axiom {
    /// In Manchester syntax, with labels.
    pub text: String,
    /// Its main triple, which is a leaf of the proof.
    pub triple: Fact,
}

/// Why one fact of a proof holds.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Reason {
    /// A batch has it.
    Asserted,
    /// A rule concludes it.
    Rule {
        /// Which rule.
        name: String,
        /// The step for each atom of the rule's body. In place of a helper fact, there are those that it rests on.
        premises: Vec<usize>,
    },
}

/// Where an asserted fact comes from.
#[derive(Clone, Debug, Default)]
pub struct Origin {
    /// The earliest batch that asserts it.
    pub batch: Option<String>,
    /// The IRI of every graph that holds it. `None` is the unnamed graph.
    pub graphs: Vec<Option<String>>,
}

impl Step {
    fn text_bytes(&self) -> usize {
        let axioms = self.axioms.iter().flat_map(|axiom| axiom.triple.iter().chain([&axiom.text]));
        self.fact.iter().chain(&self.conditions).chain(axioms).map(String::len).sum()
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "in batch {}", self.batch.as_deref().unwrap_or("?"))?;
        let name = |graph: &Option<String>| {
            graph.as_ref().map_or("the unnamed graph".into(), |iri| format!("<{iri}>"))
        };
        match &self.graphs[..] {
            [] | [None] => Ok(()),
            graphs => write!(out, ", held by {}", Vec::from_iter(graphs.iter().map(name)).join(", ")),
        }
    }
}

impl Proof {
    /// The asserted triples that it rests on.
    pub fn leaves(&self) -> impl Iterator<Item = &Fact> {
        self.steps.iter().filter(|step| step.reason == Reason::Asserted).map(|step| &step.fact)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.steps.iter().map(|step| size_of::<Step>() + step.text_bytes()).sum()
    }

    /// What [`Proof::write_json`] writes.
    pub fn to_json(&self, origins: &HashMap<Fact, Origin>) -> String {
        in_memory(|out| self.write_json(origins, out))
    }

    /// What [`Proof::write_text`] writes.
    pub fn to_text(&self, origins: &HashMap<Fact, Origin>) -> String {
        in_memory(|out| self.write_text(origins, out))
    }

    /// The proof as nested `{"triple", "rule", "premises"}` down to `{"triple", "batch", "graphs"}`, given the origin of each
    /// leaf. In a very large proof, a step that was written before has `"repeated": true` for its premises.
    pub fn write_json(&self, origins: &HashMap<Fact, Origin>, out: &mut impl Write) -> io::Result<()> {
        let is_large = self.tree_size(|_| 1) > TREE_STEPS_MAX
            || self.tree_size(|step| step.text_bytes() as u64) > TREE_BYTES_MAX;
        let (mut open, mut is_first, unknown) = (0, true, Origin::default());
        for (depth, step, is_repeat) in self.as_tree(is_large, |_| true) {
            let comma = if is_first && open == depth { "" } else { "," };
            write!(
                out,
                r#"{}{comma}{{"triple":{}"#,
                "]}".repeat(open - depth),
                json!(step.fact.join(" ") + " .")
            )?;
            (open, is_first) = (depth, false);
            match &step.reason {
                Reason::Asserted => {
                    let Origin { batch, graphs } = origins.get(&step.fact).unwrap_or(&unknown);
                    write!(out, r#","batch":{},"graphs":{}}}"#, json!(batch), json!(graphs))?;
                }
                Reason::Rule { name, .. } if is_repeat => {
                    write!(out, r#","rule":{},"repeated":true}}"#, json!(name))?;
                }
                Reason::Rule { name, .. } => {
                    (open, is_first) = (depth + 1, true);
                    let axioms = Vec::from_iter(step.axioms.iter().map(|axiom| axiom.text.clone()));
                    let lists = [("axioms", &axioms), ("conditions", &step.conditions)];
                    let lists = lists.iter().filter(|(_, texts)| !texts.is_empty());
                    let lists =
                        String::from_iter(lists.map(|(key, texts)| format!(r#""{key}":{},"#, json!(texts))));
                    write!(out, r#","rule":{},{lists}"premises":["#, json!(name))?;
                }
            }
        }
        out.write_all("]}".repeat(open).as_bytes())
    }

    /// The proof as indented lines, each premise below its conclusion, given the origin of each leaf. Where a step has
    /// axioms, they take the place of its premises. The text may grow with the square of the proof's depth.
    pub fn write_text(&self, origins: &HashMap<Fact, Origin>, out: &mut impl Write) -> io::Result<()> {
        let origin = |fact| origins.get(fact).unwrap_or(&Origin::default()).to_string();
        for (depth, step, is_repeat) in self.as_tree(true, |step| step.axioms.is_empty()) {
            let why = match &step.reason {
                Reason::Asserted => origin(&step.fact),
                Reason::Rule { .. } if is_repeat => "shown above".to_owned(),
                Reason::Rule { name, .. } => format!("by {name}"),
            };
            let indent = "  ".repeat(depth);
            writeln!(out, "{indent}{} .  # {why}", step.fact.join(" "))?;
            for condition in step.conditions.iter().filter(|_| !is_repeat) {
                writeln!(out, "{indent}  # {condition}")?;
            }
            for axiom in step.axioms.iter().filter(|_| !is_repeat) {
                writeln!(out, "{indent}  {}  # {}", axiom.text, origin(&axiom.triple))?;
            }
        }
        Ok(())
    }

    /// The sum of the `size` of the steps, each as often as it is used.
    fn tree_size(&self, size: fn(&Step) -> u64) -> u64 {
        let mut sums: Vec<u64> = Vec::new();
        for (position, step) in self.steps.iter().enumerate() {
            let premises = self.premises(position).iter();
            sums.push(premises.fold(size(step), |sum, &premise| sums[premise].saturating_add(sum)));
        }
        sums[sums.len() - 1]
    }

    /// Each step, with its depth and whether it came earlier. Its premises follow if it did not, and it `is_unfolded`.
    fn as_tree(
        &self,
        abridged: bool,
        is_unfolded: fn(&Step) -> bool,
    ) -> impl Iterator<Item = (usize, &Step, bool)> {
        let (mut seen, mut waiting) = (vec![false; self.steps.len()], vec![(0, self.steps.len() - 1)]);
        std::iter::from_fn(move || {
            let (depth, step) = waiting.pop()?;
            let is_repeat = std::mem::replace(&mut seen[step], true) && abridged;
            if !is_repeat && is_unfolded(&self.steps[step]) {
                waiting.extend(self.premises(step).iter().rev().map(|&premise| (depth + 1, premise)));
            }
            Some((depth, &self.steps[step], is_repeat))
        })
    }

    pub(crate) fn premises(&self, step: usize) -> &[usize] {
        match &self.steps[step].reason {
            Reason::Asserted => &[],
            Reason::Rule { premises, .. } => premises,
        }
    }
}

fn in_memory(write: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> String {
    let mut text = Vec::new();
    write(&mut text).expect("writing to memory");
    String::from_utf8(text).expect("it is made of strings")
}

#[test]
fn a_proof_is_written_as_a_tree_unless_that_is_too_large() {
    let doubling = |levels: usize| {
        let rule = |level: usize| Reason::Rule { name: "twice".into(), premises: vec![level - 1; 2] };
        let step = |level| Step {
            fact: ["<s>".into(), "<p>".into(), format!("\"{level}\"")],
            axioms: Vec::new(),
            conditions: Vec::new(),
            reason: if level == 0 { Reason::Asserted } else { rule(level) },
        };
        Proof { steps: (0..=levels).map(step).collect() }
    };
    let origin = Origin { batch: Some("b".into()), graphs: vec![None, Some("x:g".into())] };
    let origins = HashMap::from([(doubling(0).steps[0].fact.clone(), origin)]);
    let parsed =
        |levels| serde_json::from_str::<serde_json::Value>(&doubling(levels).to_json(&origins)).unwrap();

    let leaf = json!({"triple": "<s> <p> \"0\" .", "batch": "b", "graphs": [null, "x:g"]});
    let lemma = json!({"triple": "<s> <p> \"1\" .", "rule": "twice", "premises": [leaf, leaf]});
    assert_eq!(parsed(0), leaf);
    assert_eq!(parsed(2), json!({"triple": "<s> <p> \"2\" .", "rule": "twice", "premises": [lemma, lemma]}));
    assert_eq!(
        parsed(40)["premises"][1],
        json!({"triple": "<s> <p> \"39\" .", "rule": "twice", "repeated": true})
    );

    let lines = [
        r#"<s> <p> "2" .  # by twice"#,
        r#"  <s> <p> "1" .  # by twice"#,
        r#"    <s> <p> "0" .  # in batch b, held by the unnamed graph, <x:g>"#,
        r#"    <s> <p> "0" .  # in batch b, held by the unnamed graph, <x:g>"#,
        r#"  <s> <p> "1" .  # shown above"#,
    ];
    assert!(doubling(2).to_text(&origins).lines().eq(lines));
}
