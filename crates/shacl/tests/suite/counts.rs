//! The gate's verdict on random tests of a count, against two whole validations and a model.

use fastrand::Rng;
use tessera_query::View;
use tessera_shacl::{Threads, ValidationResult};

use crate::fixture::{Versions, results, shapes, threads};

const NODES: usize = 60;
const COUNT_MAX: i64 = 9;

/// A count of donors, and two limits in the data.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Pool(i64, [i64; 2]);

enum Test {
    /// The operator, and the limit: a constant, or if it is negative, one of the pool's.
    Compare(&'static str, i64),
    Not(Box<Self>),
    Both(&'static str, Box<[Self; 2]>),
}

impl Test {
    fn random(random: &mut Rng, depth: u8) -> Self {
        match random.u8(..=2 * depth) {
            0 => Self::Compare(["<", "<=", ">", ">=", "=", "!="][random.usize(..6)], random.i64(-4..7)),
            1 => Self::Not(Self::random(random, depth - 1).into()),
            _ => Self::Both(
                ["&&", "||"][random.usize(..2)],
                [(); 2].map(|()| Self::random(random, depth - 1)).into(),
            ),
        }
    }

    fn text(&self, count: &str) -> String {
        match self {
            Self::Compare(operator, limit @ 0..) => format!("{count} {operator} {limit}"),
            Self::Compare(operator, limit) => {
                let mirrored = operator.replace('<', "_").replace('>', "<").replace('_', ">");
                format!("?l{} {mirrored} {count}", limit.rem_euclid(2))
            }
            Self::Not(inner) => format!("!({})", inner.text(count)),
            Self::Both(operator, both) => {
                format!("({} {operator} {})", both[0].text(count), both[1].text(count))
            }
        }
    }

    /// Whether it comes out as `wanted`. For each comparison, `broken` gets the limit if that does too.
    fn holds(&self, pool @ Pool(count, limits): Pool, wanted: bool, broken: &mut Vec<Option<i64>>) -> bool {
        match self {
            &Self::Compare(operator, limit) => {
                let limit = if limit < 0 { limits[limit.rem_euclid(2) as usize] } else { limit };
                let sign = ['<', '=', '>'][((count - limit).signum() + 1) as usize];
                let holds = (operator.contains(sign) != (operator == "!=")) == wanted;
                broken.push(holds.then_some(limit));
                holds
            }
            Self::Not(inner) => inner.holds(pool, !wanted, broken),
            Self::Both(operator, both) => {
                let [one, other] = both.each_ref().map(|it| it.holds(pool, wanted, broken));
                if (*operator == "&&") == wanted { one && other } else { one || other }
            }
        }
    }

    fn fails(&self, pool: Pool) -> bool {
        self.holds(pool, true, &mut Vec::new())
    }

    /// The rule as the manual has it.
    fn is_new(&self, before: Pool, now: Pool) -> bool {
        let (mut old, mut new) = (Vec::new(), Vec::new());
        let (failed, fails) = (self.holds(before, true, &mut old), self.holds(now, true, &mut new));
        let is_nearer = |limit: i64| (limit.min(before.0)..=limit.max(before.0)).contains(&now.0);
        let is_less = old.iter().zip(new).all(|(old, new)| new.is_none_or(|it| *old == new && is_nearer(it)));
        fails && !(failed && (now.0 == before.0 || is_less))
    }

    fn query(&self, random: &mut Rng) -> String {
        let (limits, distinct) =
            ("$this <http://e/l0> ?l0 ; <http://e/l1> ?l1 .", ["", "DISTINCT"][random.usize(..2)]);
        let (donors, name) = ("$this <http://e/donor> ?d", ["?n", "?value"][random.usize(..2)]);
        let count = ["COUNT(?d)", "COUNT(*)", "COUNT(DISTINCT ?d)", "SUM(1)"][random.usize(..4)];
        let counted = format!("{{ SELECT $this ({count} AS ?c) {{ {donors} }} GROUP BY $this }}");
        let (having, filter) = (self.text(count), self.text("?c"));
        let rest = match random.u8(..3) {
            0 => {
                format!("({count} AS {name}) {{ {limits} {donors} }} GROUP BY $this ?l0 ?l1 HAVING({having})")
            }
            1 => format!("(?c AS {name}) {{ {counted} {limits} FILTER({filter}) }} ORDER BY ?c"),
            _ => format!("{name} {{ {limits} OPTIONAL {counted} BIND(?c AS {name}) FILTER({filter}) }}"),
        };
        format!("SELECT {distinct} $this {rest}")
    }
}

fn turtle(pools: &[Pool]) -> String {
    let pool = |(at, Pool(count, [l0, l1])): (usize, &Pool)| {
        let donors = String::from_iter((0..*count).map(|donor| format!("; :donor {donor} ")));
        format!(":{at} a :Pool ; :l0 {l0} ; :l1 {l1} {donors}.\n")
    };
    pools.iter().enumerate().map(pool).collect()
}

fn new_in(later: &Threads, earlier: &Threads) -> Vec<ValidationResult> {
    let (failing, mut new) = (later.validation().failing().unwrap(), Vec::new());
    let mut take = |results| {
        new.extend(results);
        Ok(())
    };
    later.validation().violations_beyond((earlier.validation(), None), &failing, &mut take).unwrap();
    new
}

#[test]
fn a_changed_count_is_old_only_if_it_is_nearer_to_each_limit_that_it_is_beyond() {
    let mut lessened = 0;
    for seed in 0..4 {
        let random = &mut Rng::with_seed(seed);
        let mut pool = || Pool(random.i64(1..=COUNT_MAX), [(); 2].map(|()| random.i64(0..8)));
        let before = [(); NODES].map(|()| pool());
        let now: [_; NODES] =
            std::array::from_fn(|at| if at % 4 == 0 { pool() } else { Pool(pool().0, before[at].1) });
        let mut versions = Versions::new("rdfs", 8);
        let closures =
            [versions.change("", &turtle(&before)), versions.change(&turtle(&before), &turtle(&now))];
        for _ in 0..100 {
            let test = Test::random(random, 2);
            let query = test.query(random);
            let shapes =
                shapes(&format!(":S sh:targetClass :Pool ; sh:sparql [ sh:select '{query}' ] .")).unwrap();
            let [earlier, later] = closures.each_ref().map(|it| threads(&shapes, it, View::Asserted));
            let lists = [results(&earlier, None), results(&later, None), new_in(&later, &earlier)];
            for (at, (before, now)) in before.into_iter().zip(now).enumerate() {
                let node = format!("<http://e/{at}>");
                let found = lists.each_ref().map(|all| all.iter().filter(|it| it.focus_node == node).count());
                let expected = [test.fails(before), test.fails(now), test.is_new(before, now)];
                assert_eq!(found, expected.map(usize::from), "{query}: {before:?} to {now:?}");
                if found == [1, 1, 0] && before.1 == now.1 && before != now {
                    // Whatever the rule says, what passes is no harder to mend, and has not jumped over a sound count.
                    let sound = || (-1..=COUNT_MAX).filter(|count| !test.fails(Pool(*count, now.1)));
                    let steps = |from: i64| sound().map(|it| (it - from).abs()).min();
                    let is_same_side = sound().all(|it| (it < now.0) == (it < before.0));
                    assert!(
                        is_same_side && steps(now.0) <= steps(before.0),
                        "{query}: {before:?} to {now:?}"
                    );
                    lessened += 1;
                }
            }
        }
    }
    assert!(lessened > 500, "{lessened}");
}

#[test]
fn no_change_is_old_if_the_violation_may_rest_on_another_number() {
    let mut versions = Versions::new("rdfs", 8);
    let closures = [2, 4].map(|count| versions.change("", &turtle(&[Pool(count, [0; 2])])));
    let group = |selected: &str, more: &str| {
        format!("SELECT $this {selected} {{ $this <http://e/donor> ?d {more} }} GROUP BY $this")
    };
    let counted = group("(COUNT(?d) AS ?n)", "");
    for query in [
        format!("{counted} HAVING(COUNT(?d) = 0 || COUNT(DISTINCT ?d) > 1)"),
        format!("{counted} HAVING(COUNT(?d) > 0 && COUNT(*) < 5)"),
        format!("{counted} HAVING(COUNT(?d) = 0 || MAX(?d) > 0)"),
        group("(COUNT(?d) AS ?n)", &format!("{{ {} }} FILTER(?all < 5)", group("(COUNT(*) AS ?all)", ""))),
        format!("SELECT $this ?n {{ {{ {counted} }} {{ {} HAVING(COUNT(*) < 5) }} }}", group("", "")),
    ] {
        let shapes =
            shapes(&format!(":S sh:targetClass :Pool ; sh:sparql [ sh:select '{query}' ] .")).unwrap();
        let [two, four] = closures.each_ref().map(|it| threads(&shapes, it, View::Asserted));
        assert_eq!([new_in(&two, &four).len(), new_in(&four, &two).len()], [1, 1], "{query}");
    }
}
