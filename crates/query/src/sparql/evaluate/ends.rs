//! Filters and aggregates that read only one end of a triple pattern. They are applied once to each of its
//! [ends](crate::closure::ends), and no row is made for what does not pass or is only added up.

use hashbrown::HashSet;
use smallvec::SmallVec;
use tessera_expression::{Aggregate as Function, Needs, Value as Argument};
use tessera_rdf::Kind;
use tessera_store::{Id, Order};

use super::group::Groups;
use super::terms::NAMES_BYTES_MAX;
use super::{Evaluator, Sink};
use crate::View;
use crate::closure::ends::EndSpec;
use crate::closure::pages::{FETCH_ROWS, FIRST_FETCH_ROWS};
use crate::closure::totals::CountSpec;
use crate::error::Result;
use crate::request::ends::{Detail, End, EndsPage, Tally};
use crate::request::search::Scope;
use crate::request::stride::Stride;
use crate::sparql::plan::{Aggregate, Computation, Input, Match, Place, Step};
use crate::sparql::row::{Row, Term, Value, Var, some_term_of};

/// Looking up the terms that pass costs less than making all rows if one in so many does, and less than a fold if one in so many.
pub(super) const ROWS_SHARE: usize = 3;
const FOLD_SHARE: usize = 8;

/// The value of each variable that has one, the latest last.
type Values<'v> = SmallVec<[(Var, Argument<'v>); 2]>;

/// A match of one pattern that has neither end.
struct OpenPattern {
    ends: [Var; 2],
    /// Or its variable.
    predicate: std::result::Result<Id, Var>,
}

impl OpenPattern {
    fn of(step: &Match) -> Option<Self> {
        let ([([subject, predicate, object], _)], [], Scope::View) =
            (&step.patterns[..], &step.then[..], step.scope)
        else {
            return None;
        };
        let ends = [subject.variable()?, object.variable()?];
        let predicate = match predicate {
            Place::Constant(term) => Ok(term.key.flatten().filter(|key| key.kind() == Kind::Iri)?),
            &Place::Variable(variable) => Err(variable),
        };
        (ends[0] != ends[1] && !ends.iter().any(|&end| predicate == Err(end)))
            .then_some(Self { ends, predicate })
    }

    fn spec(&self, step: &Match, end: Var, detail: Detail, partition: Option<Stride>) -> EndSpec {
        let order = if end == self.ends[0] { Order::BySubject } else { Order::ByObject };
        let (predicate, keys) = (self.predicate.ok(), step.keys[order as usize].clone());
        EndSpec { order, predicate, keys, detail, partition }
    }
}

/// What the aggregates of a whole pattern make of each term of one end.
struct Fold<'p> {
    end: Var,
    detail: Detail,
    /// Filters, and bindings with their variables.
    computations: Vec<(Option<Var>, &'p Computation)>,
    is_distinct: bool,
}

impl<'p> Fold<'p> {
    /// `None` unless the `steps` after the `pattern`, and the `aggregates`, read nothing of it but this `end`.
    fn of(pattern: &OpenPattern, end: Var, steps: &'p [Step], aggregates: &[Aggregate]) -> Option<Self> {
        let is_distinct = aggregates.first()?.distinct;
        let mut fold = Self { end, detail: Detail::KindOfKey, computations: Vec::new(), is_distinct };
        let mut unread = Vec::from_iter(pattern.ends.into_iter().chain(pattern.predicate.err()));
        unread.retain(|&variable| variable != end);
        let (matched, mut readable, mut is_read) = ([&unread[..], &[end]].concat(), vec![end], false);
        for step in steps {
            let (output, computation) = match step {
                Step::Forget { variables, counted } if *counted || is_distinct => {
                    unread.retain(|it| !variables.contains(it));
                    readable.retain(|it| !variables.contains(it));
                    continue;
                }
                Step::Decode(_) => continue,
                &Step::RequireIri(variable) if pattern.predicate == Err(variable) => continue,
                Step::Filter(test) => (None, test),
                Step::Bind(output, value) if !matched.contains(output) => (Some(*output), value),
                _ => return None,
            };
            for (position, input) in computation.inputs.iter().enumerate() {
                let (variable, detail) = match (input, computation.formula.reads(position)) {
                    (Input::Kind(variable), _) => (variable, Detail::KindOfKey),
                    (Input::Read(variable), Needs::Literality | Needs::Kinds) => (variable, Detail::Kind),
                    (Input::Read(variable), _) => (variable, Detail::Text),
                    _ => return None,
                };
                readable.contains(variable).then_some(())?;
                if *variable == end {
                    (fold.detail, is_read) = (fold.detail.max(detail), true);
                }
            }
            computation.formula.volatile_function().is_none().then_some(())?;
            readable.extend(output);
            fold.computations.push((output, computation));
        }
        for aggregate in aggregates {
            let is_of_end = aggregate.arguments == [end];
            let fits = aggregate.distinct == is_distinct
                && (is_of_end || !is_distinct && aggregate.arguments.len() <= 1)
                && aggregate.arguments.iter().all(|it| readable.contains(it))
                && !matches!(aggregate.function, Function::GroupConcat { .. });
            fits.then_some(())?;
            is_read |= is_of_end;
            if is_of_end && aggregate.function != Function::Count {
                fold.detail = Detail::Text;
            }
        }
        (is_read && unread.is_empty()).then_some(fold)
    }

    /// Adds terms for which one `value` can stand.
    #[inline]
    fn add(&self, value: Argument, Tally { terms, triples }: Tally, groups: &mut Groups) -> Result<()> {
        let mut values = Values::new();
        values.push((self.end, value));
        let of = |values: &Values, variable| values.iter().rposition(|it| it.0 == variable);
        for &(output, Computation { inputs, formula, .. }) in &self.computations {
            let argument = |input: &Input| match *input {
                Input::Read(variable) | Input::Kind(variable) => {
                    Some(values[of(&values, variable)?].1.borrowed())
                }
                _ => unreachable!("a fold has no other inputs"),
            };
            let arguments = SmallVec::<[_; 2]>::from_iter(inputs.iter().map(argument));
            let Some(output) = output else {
                if formula.holds(&arguments)? {
                    continue;
                }
                return Ok(());
            };
            let result = formula.evaluate(&arguments)?.map(Argument::into_owned);
            drop(arguments);
            values.retain(|it| it.0 != output);
            values.extend(result.map(|it| (output, it)));
        }
        let times = if self.is_distinct { terms } else { triples };
        groups.add_values(|variable| Some(&values[of(&values, variable)?].1), times)
    }
}

impl Evaluator<'_> {
    /// Adds all rows of `plan` to the one group that there is, if that can be done by ends. Says whether it has.
    pub(in crate::sparql::evaluate) fn fold_ends(
        &self,
        plan: &[Step],
        aggregates: &[Aggregate],
        groups: &mut Groups,
    ) -> Result<bool> {
        let Some((first, steps)) = plan.split_first() else { return Ok(false) };
        let (first, only) = self.unscanned(first);
        let (Step::Match(step), View::Expanded) = (first, self.context.view) else { return Ok(false) };
        let Some(pattern) = OpenPattern::of(step) else { return Ok(false) };
        let Some(fold) = pattern.ends.iter().find_map(|&end| Fold::of(&pattern, end, steps, aggregates))
        else {
            return Ok(false);
        };
        let spec = pattern.spec(step, fold.end, fold.detail, only);
        if !fold.is_distinct && !step.cliques.is_empty() {
            // The other end's aliases cost a second pass, which a few matches can do without. A trial has room for the pass.
            let sink = &mut |rows| self.run(steps, rows, &mut |rows| groups.add(&[], &rows));
            if self.trial.is_none()
                && self.wanting(FETCH_ROWS, || {
                    self.match_passing((step, steps), only, &[self.unit()], FOLD_SHARE, sink)
                })?
            {
                return Ok(true);
            }
            let (view, by, keys) = (View::Expanded, Some(spec.order), spec.keys.clone());
            let counting = CountSpec {
                view,
                predicate: spec.predicate,
                by,
                keys,
                is_exact: true,
                largest: None,
                partition: only,
            };
            self.closure.totals_of_aliases(&counting, &mut |totals| {
                let variable = totals.iter().map(|it| it.predicate).filter(|_| spec.predicate.is_none());
                let weights = self.closure.predicate_weights(variable)?;
                let weight = |predicate| weights.get(&predicate).copied().unwrap_or(1);
                let ends = totals
                    .iter()
                    .filter_map(|it| Some((it.end?, it.count.saturating_mul(weight(it.predicate)))));
                self.fold_keys(&fold, &Vec::from_iter(ends), groups)
            })?;
        }
        // The owners have dealt with the predicate.
        let for_rows = Vec::from_iter(steps.iter().filter(|it| !matches!(it, Step::RequireIri(_))).cloned());
        self.closure.ends(&spec, FETCH_ROWS, &mut |pages| {
            let mut others = Vec::new();
            for EndsPage { by_kind, named: (ends, texts), others: more, .. } in pages {
                for (kind, tally) in [Kind::Iri, Kind::Blank, Kind::Literal].into_iter().zip(by_kind) {
                    (tally.terms > 0).then(|| fold.add(some_term_of(kind), tally, groups)).transpose()?;
                }
                self.charge_with(|| ends.len());
                for (text, (_, triples)) in texts.iter().zip(ends) {
                    fold.add(Argument::parse(text), Tally { terms: 1, triples }, groups)?;
                    self.budget.tick()?;
                }
                others.extend(more);
            }
            // Other partitions may have the same hubs, and a group knows which of its rows' values it has seen.
            let may_repeat =
                |end: &mut End| fold.is_distinct && self.closure.layout().is_spread(spec.order, end.0);
            let hubs = others.extract_if(.., may_repeat).map(|(key, _)| self.with(fold.end, Value::Key(key)));
            self.run(&for_rows, hubs.collect(), &mut |rows| groups.add(&[], &rows))?;
            self.fold_keys(&fold, &others, groups)
        })?;
        Ok(true)
    }

    /// Adds `ends` that may stand for any number of terms.
    fn fold_keys(&self, fold: &Fold, ends: &[End], groups: &mut Groups) -> Result<()> {
        let mut unnamed = ends.to_vec();
        if fold.detail < Detail::Text {
            let sizes = self.closure.sizes(View::Expanded, ends.iter().map(|end| end.0))?;
            let is_enough = |end: &mut End| fold.detail == Detail::KindOfKey || sizes.of(end.0) == 1;
            for (key, triples) in unnamed.extract_if(.., is_enough) {
                let tally = Tally { terms: sizes.of(key), triples: triples.saturating_mul(sizes.of(key)) };
                fold.add(some_term_of(key.kind()), tally, groups)?;
            }
        }
        let keys = |range: std::ops::Range<usize>| unnamed[range].iter().map(|end| end.0).collect();
        self.closure.for_each_names(
            View::Expanded,
            unnamed.len(),
            NAMES_BYTES_MAX,
            keys,
            |range, names| {
                for &(key, triples) in &unnamed[range] {
                    for text in names.of(key) {
                        fold.add(Argument::parse(text), Tally { terms: 1, triples }, groups)?;
                        self.budget.tick()?;
                    }
                }
                Ok(())
            },
        )?;
        self.budget.proceed()
    }

    /// Matches `step` only for the terms that pass, if `rest` begins by testing one of its ends, and one in `share` of a sample passes at most.
    /// Says whether it has. The `sink` does `rest`, and so also tests what the owners have not named.
    pub(super) fn match_passing(
        &self,
        (step, rest): (&Match, &[Step]),
        only: Option<Stride>,
        rows: &[Row],
        share: usize,
        sink: Sink,
    ) -> Result<bool> {
        let (forgotten, later) = match rest {
            [Step::Forget { variables, .. }, later @ ..] => (&variables[..], later),
            _ => (&[][..], rest),
        };
        let ([row], [Step::Decode(decoded), Step::Filter(test), ..]) = (rows, later) else {
            return Ok(false);
        };
        let (&[Input::Read(end)], Some(pattern)) = (&test.inputs[..], OpenPattern::of(step)) else {
            return Ok(false);
        };
        let fits = self.context.view == View::Expanded
            && pattern.predicate.is_ok()
            && pattern.ends.contains(&end)
            && decoded.contains(&end)
            && !forgotten.contains(&end)
            && pattern.ends.iter().all(|&it| !row.values[it].is_bound())
            && test.formula.volatile_function().is_none();
        if !fits {
            return Ok(false);
        }
        // A term that is over a limit is left to the filter, since a LIMIT may never get to it.
        let formula = test.formula.deferring_limits();
        let passing = |EndsPage { named: (ends, texts), others, .. }: EndsPage| {
            let mut values = Vec::from_iter(others.into_iter().map(|(key, _)| Value::Key(key)));
            self.charge_with(|| ends.len());
            for (text, (key, _)) in texts.iter().zip(ends) {
                if formula.holds(&[Some(Argument::parse(text))])? {
                    values.push(Value::Term(Term { text: text.into(), key: Some(Some(key)) }));
                }
                self.budget.tick()?;
            }
            Ok::<_, crate::Error>(values)
        };
        // The other ways share out the matches differently. So all tasks must choose alike, and take the same sample.
        let sample =
            self.closure.first_ends(&pattern.spec(step, end, Detail::Text, None), FIRST_FETCH_ROWS)?;
        if sample.listed() < share * passing(sample.clone())?.len() {
            return Ok(false);
        }
        let (spec, mut hubs) = (pattern.spec(step, end, Detail::Text, only), HashSet::new());
        let mut is_new = |value: &Value| {
            value
                .key()
                .is_some_and(|key| !self.closure.layout().is_spread(spec.order, key) || hubs.insert(key))
        };
        let matching = &mut |rows: Vec<Row>| match rows.is_empty() {
            true => self.budget.proceed(),
            false => self.matching(step, rest, only, None, rows, sink),
        };
        self.closure.ends(&spec, self.wanted_rows.get(), &mut |pages| {
            self.batched(matching, |out| {
                for page in pages {
                    for value in passing(page)?.into_iter().filter(&mut is_new) {
                        let mut seed = row.clone();
                        seed.values[end] = value;
                        out.push(seed)?;
                    }
                }
                Ok(())
            })
        })?;
        Ok(true)
    }

    /// The row that binds only one `variable`.
    fn with(&self, variable: Var, value: Value) -> Row {
        let mut row = self.unit();
        row.values[variable] = value;
        row
    }
}
