//! Applies a shape to many focus nodes at once. Each look-up and each test is made once for all of them, and for each distinct value.

mod paged;
mod sparql;

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;

use hashbrown::HashSet;
use tessera_expression::Value;
use tessera_query::Error;
use tessera_query::sparql::Solution;
use tessera_store::{Entry, Id, Order};

pub(crate) use self::sparql::bound;
use crate::data::{Data, Node, Reached, Result, Texts, distinct};
use crate::shapes::{Constant, Constraint, Link, Pairing, ShapeId, TYPE, compare};

/// A result about many values blames no more triples than this.
const BLAMED_MAX: usize = 16;

/// A validation result, in ids.
#[derive(Clone)]
pub(crate) struct Finding {
    /// The position of the node that was being validated. That is not the focus node if property shapes are nested.
    pub from: usize,
    pub focus: Node,
    pub value: Option<Node>,
    /// The one that a closed shape does not allow.
    pub predicate: Option<Node>,
    /// The value that it was compared with, or one that has the repeated language.
    pub other: Option<Node>,
    pub shape: ShapeId,
    /// Its position among the shape's.
    pub constraint: usize,
    /// The triples at fault. There are none if the fault is that something is missing.
    pub blamed: Vec<[Id; 3]>,
    /// What a query has found.
    pub solution: Option<Rc<Solution>>,
}

/// The results of validating each of the distinct `focus` nodes against a shape.
pub(crate) fn check(data: &Data, shape: ShapeId, focus: &[Node]) -> Result<Vec<Finding>> {
    let own = &data.shapes.shapes[shape];
    if focus.is_empty() || own.constraints.is_empty() {
        return Ok(Vec::new());
    }
    let starts = Reached::starts(focus);
    let values = match own.path.as_ref().map(|(path, _)| data.walk(path, &starts)) {
        None => starts,
        Some(Err(too_many @ Error::OverLimit(_))) if focus.len() == 1 => {
            return paged::check(data, shape, focus[0], too_many);
        }
        Some(Err(Error::OverLimit(_))) => {
            let (first, second) = focus.split_at(focus.len() / 2);
            let mut findings = check(data, shape, first)?;
            findings.extend(
                check(data, shape, second)?
                    .into_iter()
                    .map(|it| Finding { from: first.len() + it.from, ..it }),
            );
            return data.hold(findings.len()).map(|()| findings);
        }
        Some(values) => values?,
    };
    let (mut batch, mut findings) = (Batch::new(data, shape, focus, values), Vec::new());
    for (position, (_, constraint)) in own.constraints.iter().enumerate() {
        batch.constraint = position;
        findings.extend(batch.apply(constraint)?);
        data.hold(findings.len())?;
    }
    Ok(findings)
}

/// Some focus nodes of one shape, and their values.
struct Batch<'a> {
    data: &'a Data<'a>,
    shape: ShapeId,
    /// The one that is being applied.
    constraint: usize,
    focus: &'a [Node],
    /// Sorted.
    values: Vec<Reached>,
    nodes: OnceCell<Vec<Node>>,
    texts: OnceCell<Texts<'a>>,
}

impl<'a> Batch<'a> {
    fn new(data: &'a Data<'a>, shape: ShapeId, focus: &'a [Node], values: Vec<Reached>) -> Self {
        Self { data, shape, constraint: 0, focus, values, nodes: OnceCell::new(), texts: OnceCell::new() }
    }

    fn apply(&self, constraint: &Constraint) -> Result<Vec<Finding>> {
        let data = self.data;
        Ok(match constraint {
            Constraint::Kind(kinds) => self.each_value(|it| kinds.contains(&data.kind(it.node))),
            Constraint::In(members) => {
                let members = self.set_of(members);
                self.each_value(|it| members.contains(&it.node))
            }
            Constraint::Class(class) => self.each_node(&self.are_instances(*class)?),
            Constraint::Text(test) => {
                let texts = self.texts()?;
                let passed = self.nodes().iter().map(|&node| Ok(test.passes(texts.of(node))?));
                self.each_node(&passed.collect::<Result<Vec<_>>>()?)
            }
            Constraint::Conforms(shapes, count) => {
                self.each_node(&Vec::from_iter(self.conforming(shapes)?.iter().map(|it| count.contains(it))))
            }
            Constraint::Count(count) | Constraint::Qualified { count, .. } => {
                self.counted(&self.counted_by(constraint)?, count)
            }
            Constraint::HasValue(_) => self.counted(&self.counted_by(constraint)?, &(1..=1)),
            Constraint::UniqueLang => self.repeated_languages()?,
            Constraint::Pair(pairing, predicate) => {
                self.paired(*pairing, &data.objects(*predicate, self.focus)?)?
            }
            Constraint::Closed(allowed) => self.closed(&self.set_of(allowed))?,
            Constraint::Property(shape) => self.nested(*shape)?,
            Constraint::Sparql(sparql) => self.query(sparql)?,
        })
    }

    /// The values that count for a constraint that [counts](Constraint::count).
    fn counted_by(&self, constraint: &Constraint) -> Result<Cow<'_, [Reached]>> {
        Ok(match constraint {
            Constraint::Qualified { shape, siblings, .. } => {
                let (own, others) = (self.conforming(&[*shape])?, self.conforming(siblings)?);
                let counts = |at: usize| own[at] == 1 && others[at] == 0;
                self.values_where(|it| counts(self.position(it.node))).into()
            }
            Constraint::HasValue(value) => {
                self.values_where(|it| it.node == self.data.constants[*value]).into()
            }
            _ => Cow::Borrowed(&self.values),
        })
    }

    /// The distinct values, in order.
    fn nodes(&self) -> &[Node] {
        self.nodes.get_or_init(|| distinct(self.values.iter().map(|it| it.node)))
    }

    fn position(&self, value: Node) -> usize {
        self.nodes().partition_point(|&node| node < value)
    }

    fn texts(&self) -> Result<&Texts<'a>> {
        match self.texts.get() {
            Some(known) => Ok(known),
            None => {
                self.data.texts(self.nodes().iter().copied()).map(|texts| self.texts.get_or_init(|| texts))
            }
        }
    }

    fn set_of(&self, constants: &[Constant]) -> HashSet<Node> {
        constants.iter().map(|&it| self.data.constants[it]).collect()
    }

    fn values_where(&self, is_wanted: impl Fn(&Reached) -> bool) -> Vec<Reached> {
        self.values.iter().copied().filter(is_wanted).collect()
    }

    /// A result without a value, for the focus node at `from`.
    fn about_focus(&self, from: usize, blamed: &[Reached]) -> Finding {
        Finding {
            from,
            focus: self.focus[from],
            value: None,
            predicate: None,
            other: None,
            shape: self.shape,
            constraint: self.constraint,
            blamed: blamed.iter().filter_map(|it| it.by).take(BLAMED_MAX).collect(),
            solution: None,
        }
    }

    fn about_value(&self, value: &Reached) -> Finding {
        Finding { value: Some(value.node), ..self.about_focus(value.from, &[*value]) }
    }

    fn each_value(&self, passes: impl Fn(&Reached) -> bool) -> Vec<Finding> {
        self.values.iter().filter(|it| !passes(it)).map(|it| self.about_value(it)).collect()
    }

    /// The same, given which of the distinct values have `passed`.
    fn each_node(&self, passed: &[bool]) -> Vec<Finding> {
        if passed.contains(&false) {
            self.each_value(|it| passed[self.position(it.node)])
        } else {
            Vec::new()
        }
    }

    fn counted(&self, mut values: &[Reached], count: &RangeInclusive<usize>) -> Vec<Finding> {
        let finding = |from| {
            let own;
            (own, values) = values.split_at(values.iter().take_while(|it| it.from == from).count());
            (!count.contains(&own.len())).then(|| self.about_focus(from, own))
        };
        (0..self.focus.len()).filter_map(finding).collect()
    }

    fn are_instances(&self, class: Constant) -> Result<Vec<bool>> {
        let (types, mut passed) = (self.data.objects(TYPE, self.nodes())?, vec![false; self.nodes().len()]);
        for (own, classes) in types.iter().zip(self.data.superclasses(types.iter().map(|it| it.node))?) {
            passed[own.from] |= classes.contains(&class);
        }
        Ok(passed)
    }

    /// For each distinct value, to how many of `shapes` it conforms.
    fn conforming(&self, shapes: &[ShapeId]) -> Result<Vec<usize>> {
        let mut counts = vec![shapes.len(); self.nodes().len()];
        for &shape in shapes {
            let failed = distinct(check(self.data, shape, self.nodes())?.iter().map(|it| it.from));
            failed.into_iter().for_each(|position| counts[position] -= 1);
        }
        Ok(counts)
    }

    fn repeated_languages(&self) -> Result<Vec<Finding>> {
        let (texts, mut by_language) = (self.texts()?, BTreeMap::<_, Vec<Reached>>::new());
        for value in
            self.values.chunk_by(|one, other| one.from == other.from).filter(|own| own.len() > 1).flatten()
        {
            if let Value::String { language, .. } = Value::parse(texts.of(value.node))
                && !language.is_empty()
            {
                by_language.entry((value.from, language)).or_default().push(*value);
            }
        }
        Ok(by_language
            .values()
            .filter(|same| same.len() > 1)
            .map(|same| Finding { other: Some(same[0].node), ..self.about_focus(same[0].from, same) })
            .collect())
    }

    fn paired(&self, pairing: Pairing, others: &[Reached]) -> Result<Vec<Finding>> {
        let has = |all: &[Reached], it: &Reached| {
            all.binary_search_by_key(&(it.from, it.node), |it| (it.from, it.node)).is_ok()
        };
        Ok(match pairing {
            Pairing::Disjoint => self.each_value(|it| !has(others, it)),
            Pairing::Equals => {
                let missing =
                    others.iter().filter(|it| !has(&self.values, it)).map(|it| self.about_value(it));
                self.each_value(|it| has(others, it)).into_iter().chain(missing).collect()
            }
            Pairing::Ordered(is_wanted) => {
                let (texts, theirs) = (self.texts()?, self.data.texts(others.iter().map(|it| it.node))?);
                let mut findings = Vec::new();
                for value in &self.values {
                    for other in Reached::of(others, value.from) {
                        if !compare(texts.of(value.node), theirs.of(other.node)).is_some_and(is_wanted) {
                            findings.push(Finding {
                                value: Some(value.node),
                                other: Some(other.node),
                                ..self.about_focus(value.from, &[*value, *other])
                            });
                        }
                    }
                    self.data.hold(findings.len())?;
                }
                findings
            }
        })
    }

    fn closed(&self, allowed: &HashSet<Node>) -> Result<Vec<Finding>> {
        let any = Link { predicate: None, order: Order::BySubject };
        let is_forbidden = |entry: &Entry| !allowed.contains(&Node::from(entry.predicate()));
        let (entries, mut findings) =
            (self.data.entries_where(any, self.nodes().iter().copied(), is_forbidden)?, Vec::new());
        for value in &self.values {
            let later = entries[entries.partition_point(|it| Node::from(it.key()) < value.node)..].iter();
            findings.extend(later.take_while(|it| Node::from(it.key()) == value.node).map(|entry| {
                let object = Reached::by(value.from, *entry, any.order);
                Finding { predicate: Some(entry.predicate().into()), ..self.about_value(&object) }
            }));
            self.data.hold(findings.len())?;
        }
        Ok(findings)
    }

    /// The results of each value as a focus node of a property shape, once for each node that has the value.
    fn nested(&self, shape: ShapeId) -> Result<Vec<Finding>> {
        let (mut inner, mut findings) = (check(self.data, shape, self.nodes())?, Vec::new());
        inner.sort_by_key(|it| it.from);
        for value in self.values.iter().filter(|_| !inner.is_empty()) {
            let later = inner[inner.partition_point(|it| self.nodes()[it.from] < value.node)..].iter();
            for finding in later.take_while(|it| self.nodes()[it.from] == value.node) {
                findings.push(Finding { from: value.from, ..finding.clone().or_blaming(value.by) });
                self.data.hold(findings.len())?;
            }
        }
        Ok(findings)
    }
}

impl Finding {
    /// If no triple is at fault, the blame goes to the one that has led to the focus node.
    pub fn or_blaming(mut self, triple: Option<[Id; 3]>) -> Self {
        self.blamed.extend(triple.filter(|_| self.blamed.is_empty()));
        self
    }
}
