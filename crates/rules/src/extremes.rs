//! Finds the few among many values that decide whether any of them passes a test. Some `a` is less than `b` only if the least `a` is.
//!
//! Invariant: whatever the other side is, if the test holds of a value that is dropped, it also holds of one that is kept.
//! SPARQL rounds when it compares numbers of two types. So a value is only ever dropped for another of its own type, and rounding keeps their order.

use std::{cmp::Ordering, mem::discriminant};

use tessera_expression::Value;

use crate::{BuiltIn, Operand, datatypes::DataValue, value_test::literal};

/// Extremes are searched one by one, so no more than this many are held.
const EXTREMES_MAX: usize = 32;

/// Which of one side's values decide a test.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deciding {
    /// The least of each type.
    Least,
    /// The greatest of each type.
    Greatest,
    /// The least and the greatest.
    Both,
    /// Any two that have [different values](BuiltIn::DifferentValue).
    TwoKnown,
}

impl Deciding {
    /// Those that decide two tests at once.
    pub fn with(self, other: Self) -> Option<Self> {
        if self == other {
            Some(self)
        } else {
            (![self, other].contains(&Self::TwoKnown)).then_some(Self::Both)
        }
    }
}

impl BuiltIn {
    /// For the left side (0) or the right (1). `None` if any value may matter.
    pub fn deciding(self, side: usize) -> Option<Deciding> {
        use Deciding::{Both, Greatest, Least, TwoKnown};
        match self {
            Self::LessThan | Self::NotGreaterThan => Some([Least, Greatest][side]),
            Self::GreaterThan | Self::NotLessThan => Some([Greatest, Least][side]),
            Self::NotEqualTo => Some(Both),
            Self::DifferentValue => Some(TwoKnown),
            _ => None,
        }
    }
}

/// Takes items that each have a value, and keeps those that may decide a test. Of equal values it keeps the first.
pub struct Extremes<T> {
    deciding: Deciding,
    /// Each with the way in which a value must compare to it, to take its place.
    extremes: Vec<(Ordering, Operand, T)>,
    /// Those that no extreme can be compared with, such as `NaN`.
    unordered: Vec<T>,
}

impl<T: Copy> Extremes<T> {
    /// With no items.
    pub fn new(deciding: Deciding) -> Self {
        Self { deciding, extremes: Vec::new(), unordered: Vec::new() }
    }

    /// Takes an `item` whose value is `term`.
    pub fn push(&mut self, item: T, term: &Operand) {
        match self.deciding {
            Deciding::Least => self.rank(item, term, Ordering::Less),
            Deciding::Greatest => self.rank(item, term, Ordering::Greater),
            Deciding::Both => {
                [Ordering::Less, Ordering::Greater].into_iter().for_each(|it| self.rank(item, term, it))
            }
            Deciding::TwoKnown => {
                let known = |term: &Operand| DataValue::of(&literal(term)?).filter(DataValue::is_known);
                let is_new = |own| self.extremes.iter().all(|it| known(&it.1).as_ref() != Some(&own));
                if self.extremes.len() < 2 && known(term).is_some_and(is_new) {
                    self.extremes.push((Ordering::Equal, term.clone(), item));
                }
            }
        }
    }

    fn rank(&mut self, item: T, term: &Operand, better: Ordering) {
        let Some(value) = term.value() else { return };
        if value.compare(value).is_none() {
            return self.unordered.push(item);
        }
        let rival = self.extremes.iter().enumerate().find_map(|(place, (way, rival, _))| {
            let rival = rival.value().filter(|it| *way == better && are_of_one_type(it, value))?;
            Some((place, value.compare(rival)))
        });
        match rival {
            Some((place, Some(order))) if order == better => {
                self.extremes[place] = (better, term.clone(), item)
            }
            Some((_, Some(_))) => {}
            None if self.extremes.len() < EXTREMES_MAX => self.extremes.push((better, term.clone(), item)),
            _ => self.unordered.push(item),
        }
    }

    /// The items that are kept, some perhaps twice. Those without an order may be many, and only up to `unordered_max` of them come.
    pub fn kept(self, unordered_max: usize) -> impl Iterator<Item = T> {
        self.extremes.into_iter().map(|it| it.2).chain(self.unordered.into_iter().take(unordered_max))
    }
}

fn are_of_one_type(left: &Value, right: &Value) -> bool {
    match (left, right) {
        (Value::String { language: own, .. }, Value::String { language: other, .. })
        | (Value::Typed { datatype: own, .. }, Value::Typed { datatype: other, .. }) => own == other,
        _ => discriminant(left) == discriminant(right),
    }
}

#[test]
fn a_test_that_holds_of_a_dropped_value_holds_of_a_kept_one() {
    let typed = [
        (
            "integer",
            "0 01 1 16777216 16777217 9007199254740993 99999999999999999999 100000000000000000000 x y",
        ),
        ("byte", "1 300"),
        ("decimal", "0.1 0.100000000000000001 1.0 16777216.5 0.10000000000000000000001"),
        ("float", "0.1 -0 16777216 1e20 INF NaN"),
        ("double", "0.1 0 -0 9007199254740992 1e20 NaN"),
        (
            "dateTime",
            "2020-01-01T00:00:00 2020-01-01T00:00:00Z 2020-01-01T01:00:00+02:00 2020-01-02T00:00:00",
        ),
        ("date", "2020-01-01 2020-01-01Z 2020-01-01+14:00 2019-12-31-10:00"),
        ("time", "00:00:00 24:00:00 23:00:00-05:00 01:00:00+05:00"),
        ("duration", "P1M P30D P32D"),
        ("gYear", "2020 2020Z 2021 x"),
        ("boolean", "true 1 false"),
    ];
    let literals = typed.into_iter().flat_map(|(name, all)| {
        all.split(' ').map(move |it| format!("\"{it}\"^^<http://www.w3.org/2001/XMLSchema#{name}>"))
    });
    let others =
        ["\"a\"", "\"b\"", "\"a\"@en", "\"b\"@en", "\"a\"@de", "\"a\"^^<x:t>", "<x:a>"].map(String::from);
    let terms = Vec::from_iter(literals.chain(others).map(|it| Operand::from(it.into_bytes())));
    let pairs = || terms.iter().flat_map(|a| terms.iter().map(move |b| vec![a, b]));
    let runs = || terms.windows(5).flat_map(|it| [Vec::from_iter(it), Vec::from_iter(it.iter().rev())]);
    let operators = BuiltIn::STANDARD.into_iter().chain(BuiltIn::ON_DATATYPES);
    for (operator, side) in operators.flat_map(|it| [(it, 0), (it, 1)]) {
        let Some(deciding) = operator.deciding(side) else { continue };
        let test =
            crate::ValueTest::new(crate::Slot::Variable(0), operator, crate::Slot::Variable(1)).unwrap();
        for all in pairs().chain(runs()) {
            let mut extremes = Extremes::new(deciding);
            all.iter().for_each(|&it| extremes.push(it, it));
            let kept = Vec::from_iter(extremes.kept(usize::MAX));
            for other in &terms {
                let holds =
                    |&own: &&Operand| test.holds_between([own, other][side], [other, own][side]).unwrap();
                assert_eq!(kept.iter().any(holds), all.iter().any(holds), "{operator:?} {all:?} {other:?}");
            }
        }
    }
}
