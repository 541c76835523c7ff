//! A rival design for deletion: each fact counts its derivations, so that nothing is ever searched for backwards.
//!
//!     cargo run --profile fast --example counting -- RULES ONE_IN BASE.nt NIGHT.nt
//!
//! A fact counts all its derivations, and those from older facts. It is retired when it has no older one left, and comes back if
//! it has another. This runs on one thread, in memory, and knows neither equality nor helper relations. It is here to count what
//! the design would make the engine derive and store.

use std::collections::VecDeque;

use hashbrown::{HashMap, HashSet};
use tessera_rdf::{BadLines, Source};
use tessera_rules::{Rule, RuleFile, RuleSet, Slot, Test};
use tessera_store::{Entry, Id, SortedRunWriter};

type Triple = [u32; 3];
/// A variable, or else a term.
type Pattern = [Result<usize, u32>; 3];
const FREE: u32 = u32::MAX;

#[derive(Clone, Copy, Default)]
struct Fact {
    birth: u32,
    older: u32,
    all: u32,
    is_asserted: bool,
    /// Whether it holds, and whether the derivations that use it are counted.
    holds: bool,
    is_joined: bool,
    is_indexed: bool,
}

#[derive(Default)]
struct Closure {
    facts: HashMap<Triple, Fact>,
    lists: HashMap<Triple, Vec<Triple>>,
    clock: u32,
    derivations: u64,
    /// The facts whose counts have changed.
    touched: HashSet<Triple>,
}

struct Compiled<'r> {
    rule: &'r Rule,
    body: Vec<Pattern>,
    head: Vec<Pattern>,
}

fn filled(pattern: &Pattern, values: &[u32]) -> Triple {
    pattern.map(|slot| slot.map_or_else(|term| term, |variable| values[variable]))
}

fn bound(pattern: &Pattern, triple: Triple, mut values: [u32; 8]) -> Option<[u32; 8]> {
    for (slot, term) in pattern.iter().zip(triple) {
        let known = slot.map_or_else(|term| term, |it| std::mem::replace(&mut values[it], term));
        (known == FREE || known == term).then_some(())?;
    }
    Some(values)
}

/// Literals have odd numbers.
fn is_resource(term: u32) -> bool {
    term.is_multiple_of(2)
}

impl Closure {
    /// Finds each derivation that has the `first` triple at that atom and at no earlier one, with its youngest premise's birth.
    fn join(
        &self,
        rule: &Compiled,
        first: (usize, Triple),
        done: u32,
        (values, birth): ([u32; 8], u32),
        found: &mut Vec<(Triple, u32)>,
    ) {
        let list = |atom: usize| {
            let wanted = filled(&rule.body[atom], &values);
            let list = self.lists.get(&wanted).map_or(&[][..], Vec::as_slice);
            (wanted[1] == FREE, if wanted.contains(&FREE) { list.len() } else { 1 }, atom, list, [wanted])
        };
        let left = (0..rule.body.len()).filter(|atom| done >> atom & 1 == 0);
        let Some((.., atom, list, whole)) = left.map(list).min_by_key(|it| (it.0, it.1)) else {
            let holds = |test: &Test| match *test {
                Test::Resource(it) => is_resource(values[it]),
                Test::Different(a, b) => values[a] != values[b],
                _ => panic!("{test:?} is not supported"),
            };
            let heads = rule.head.iter().filter(|_| rule.rule.tests.iter().all(holds));
            let heads = heads.map(|head| filled(head, &values)).filter(|it| is_resource(it[0]));
            return found.extend(heads.map(|head| (head, birth)));
        };
        for &triple in if whole[0].contains(&FREE) { list } else { &whole } {
            if let Some(fact) =
                self.facts.get(&triple).filter(|it| it.is_joined && (atom > first.0 || triple != first.1))
                && let Some(values) = bound(&rule.body[atom], triple, values)
            {
                self.join(rule, first, done | 1 << atom, (values, birth.max(fact.birth)), found);
            }
        }
    }

    /// Counts the derivations of the `waiting` facts up if they have come, and down if they have gone, and so on.
    fn spread(&mut self, rules: &[Compiled], mut waiting: VecDeque<Triple>, have_come: bool) {
        let (mut found, step) = (Vec::new(), if have_come { 1 } else { -1 });
        while let Some(triple) = waiting.pop_front() {
            let fact = self.facts.entry(triple).or_default();
            let ([s, p, o], birth) = (triple, fact.birth);
            fact.is_joined = true;
            if !std::mem::replace(&mut fact.is_indexed, true) {
                for key in [[s, p, FREE], [FREE, p, o], [FREE, p, FREE]] {
                    self.lists.entry(key).or_default().push(triple);
                }
            }
            for (rule, atom) in
                rules.iter().flat_map(|rule| (0..rule.body.len()).map(move |atom| (rule, atom)))
            {
                if let Some(values) = bound(&rule.body[atom], triple, [FREE; 8]) {
                    self.join(rule, (atom, triple), 1 << atom, (values, birth), &mut found);
                }
            }
            self.facts.entry(triple).or_default().is_joined = have_come;
            self.derivations += found.len() as u64;
            for (head, birth) in found.drain(..) {
                let fact = self.facts.entry(head).or_default();
                if have_come && !fact.holds {
                    (fact.birth, self.clock) = (birth + 1, self.clock.max(birth + 1));
                }
                fact.all = fact.all.strict_add_signed(step);
                fact.older = fact.older.strict_add_signed(if birth < fact.birth { step } else { 0 });
                if fact.holds != have_come && (fact.is_asserted || fact.older > 0) == have_come {
                    fact.holds = have_come;
                    waiting.push_back(head);
                }
                self.touched.insert(head);
            }
        }
    }

    fn change(&mut self, title: &str, rules: &[Compiled], added: &[Triple], deleted: &[Triple]) {
        let held = self.held();
        let mut gone = VecDeque::new();
        for triple in deleted {
            let fact = self.facts.entry(*triple).or_default();
            (fact.is_asserted, fact.holds) = (false, fact.older > 0);
            gone.extend((!fact.holds).then_some(triple));
        }
        self.spread(rules, gone, false);
        added.iter().for_each(|it| self.facts.entry(*it).or_default().is_asserted = true);
        let mut come = VecDeque::new();
        self.clock += 1;
        for triple in added.iter().chain(deleted).chain(&self.touched) {
            let fact = self.facts.entry(*triple).or_default();
            if !fact.holds && (fact.is_asserted || fact.all > 0) {
                (fact.holds, fact.birth, fact.older) = (true, self.clock, fact.all);
                come.push_back(*triple);
            }
        }
        self.spread(rules, come, true);
        let now = self.held();
        let amended = self.touched.drain().filter(|it| held.contains(it) && now.contains(it)).count();
        let (derivations, changed) =
            (std::mem::take(&mut self.derivations), held.symmetric_difference(&now).count());
        println!(
            "{title}: {derivations} derivations; {changed} facts come or go, and {amended} others get new counts"
        );
    }

    fn held(&self) -> HashSet<Triple> {
        self.facts.iter().filter(|it| it.1.holds).map(|it| *it.0).collect()
    }

    /// The size of the entries by subject, with an optional `column` beside them.
    fn bytes(&self, column: fn(&Fact) -> u32) -> u64 {
        let mut facts = Vec::from_iter(self.facts.iter().map(|(&[s, p, o], fact)| ([p, s, o], column(fact))));
        facts.sort_unstable();
        let mut writer = SortedRunWriter::new(None);
        for (triple, number) in facts {
            let [p, s, o] = triple.map(|term| Id::new(tessera_rdf::Kind::Iri, 0, term / 2));
            writer.push_born(Entry::new(p, s, o), number + 1);
        }
        writer.finish().memory_bytes()
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [rules, one_in, base, night] = &arguments[..] else { panic!("RULES ONE_IN BASE.nt NIGHT.nt") };
    let mut terms = HashMap::<Vec<u8>, u32>::new();
    let mut number = |term: &[u8]| {
        let next = 2 * terms.len() as u32 + u32::from(term[0] == b'"');
        *terms.entry_ref(term).or_insert(next)
    };
    let [base, night] = [base, night].map(|path| {
        let (source, mut triples) = (Source::open(&[path.into()], BadLines::Refuse).unwrap(), HashSet::new());
        while let Some(chunk) = source.next_chunk().unwrap() {
            triples.extend(chunk.iter().map(|triple| triple.map(&mut number)));
        }
        Vec::from_iter(triples)
    });
    let set = RuleSet::parse(&RuleFile::resolve(rules).unwrap()).unwrap();
    let mut slot = |slot: &Slot| match slot {
        Slot::Variable(variable) => Ok(*variable),
        _ => Err(number(slot.constant().expect("no helper relation").as_bytes())),
    };
    let rules = Vec::from_iter(set.rules.iter().map(|rule| {
        let [body, head] =
            [&rule.body, &rule.head].map(|it| it.iter().map(|atom| atom.each_ref().map(&mut slot)).collect());
        Compiled { rule, body, head }
    }));
    let (deleted, left) = base.split_at(base.len() / one_in.parse::<usize>().unwrap());
    let (mut closure, mut rebuilt) = (Closure::default(), Closure::default());
    closure.change("build", &rules, &base, &[]);
    let [none, all, younger] =
        [|_: &Fact| 0, |it: &Fact| it.all, |it: &Fact| it.all - it.older].map(|it| closure.bytes(it));
    println!(
        "the counts take {:.2} bytes for each triple of the input",
        (all + younger - 2 * none) as f64 / base.len() as f64
    );
    closure.change("delete", &rules, &[], deleted);
    rebuilt.change("rebuild", &rules, left, &[]);
    assert!(closure.held() == rebuilt.held());
    closure.change("add back", &rules, deleted, &[]);
    closure.change("night", &rules, &night, &[]);
}
