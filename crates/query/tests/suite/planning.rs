//! What a query costs does not depend on how it is written, and what it answers does not depend on its plan.

use std::{
    fmt::Write,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use tessera_query::{
    View,
    sparql::{Limits, PlanDetail, Query},
};

use crate::fixture::{LIMITS, Metered, PREFIXES, ask, chunk};

/// Each query has its parts in many orders. All must give one answer, and none may read more than a sliver of the data.
#[test]
fn the_order_of_a_querys_parts_does_not_matter() {
    let mut text = String::new();
    for n in 0..20_000 {
        let (shop, maker, year, month) = (n % 1000, n % 997, 1000 + n / 12, 1 + n % 12);
        write!(text, ":n{n} :size {n} ; :weight {n}.0 ; :shop :s{shop} ; :maker :m{maker} ; ").unwrap();
        write!(text, ":made '{year}-{month:02}-01'^^xsd:date . ").unwrap();
    }
    (0..1000).for_each(|n| write!(text, ":s{n} :in :c{} . :m{n} :in :c{} . ", n % 200, n % 199).unwrap());
    let shards = Metered::build(&[chunk(&(text + ":n5 :recalled true . :s5 :part :s6 ."))], 8, 256);
    let cases: [(&[&str], usize); 13] = [
        (&["?n :shop ?s .", "?s :in :c5 .", "?n :maker ?m .", "?m :in :c5 ."], 1),
        (&["?a :shop :s5 .", "?a :maker ?x .", "?y :in ?c .", "FILTER(?x = ?y)"], 20),
        (&["?a :shop :s5 .", "?b :size ?size .", "FILTER(sameTerm(?b, ?a))"], 20),
        (&["?a :shop :s5 .", "?a :size ?x .", "?b :weight ?y .", "FILTER(?y = ?x + 1)"], 20),
        (&["?n :size ?size .", "?n :shop ?s .", "FILTER(?size >= 700)", "FILTER(710 > ?size)"], 10),
        (&[":n700 :size ?x .", "?b :weight ?y .", "FILTER(?y > ?x - 3)", "FILTER(?x + 3 >= ?y)"], 6),
        (&["?n :made ?day .", "FILTER(?day < xsd:date('1001-01-01'))"], 12),
        (&["{ ?n :size ?x } UNION { ?n :weight ?x }", "FILTER(?x = 7e0)"], 2),
        (&["{ SELECT ?x (COUNT(*) AS ?k) { ?n :size ?x } GROUP BY ?x }", "FILTER(?x < 3)"], 3),
        (&["?n :size ?size .", "?n :shop ?s .", "FILTER EXISTS { ?n :recalled ?yes }"], 1),
        (&["{ ?n :size ?size OPTIONAL { ?n :maker ?m } }", "?n :shop ?s .", "VALUES ?s { :s5 }"], 20),
        (&["{ ?n :size ?size MINUS { ?n :recalled true } }", "?n :shop/:part+ :s6 ."], 19),
        (&["{ ?n :size ?size BIND(?size * 2 AS ?twice) }", "?n :shop ?s .", "?s :in :c5 ."], 100),
    ];
    let mut random = fastrand::Rng::with_seed(0);
    for (parts, expected) in cases {
        for _ in 0..12 {
            let mut parts = parts.to_vec();
            random.shuffle(&mut parts);
            let query = format!("SELECT * {{ {} }}", parts.join(" "));
            assert_eq!(
                ask(&shards.reader(), View::Expanded, LIMITS, &query).unwrap().len(),
                expected,
                "{query}"
            );
            let work = shards.work.load(Relaxed);
            assert!(work < 2000, "{query}: {work} entries and terms");
        }
    }
}

#[test]
fn the_first_few_by_a_value_are_found_without_reading_the_others() {
    let day = |n: usize| format!("'2020-{:02}-{:02}'^^xsd:date", 1 + n % 100 / 10, 1 + n % 10);
    let text = String::from_iter((0..30_000).map(|n| format!(":n{n} :on {} ; :size {n} . ", day(n))));
    // The same day in other words, and what is no date at all.
    let text = text
        + ":late :on '2020-10-10Z'^^xsd:date ; :size -1 . :odd :on 'soon', :never ; :size 0 . :never owl:sameAs :not .";
    let shards = Metered::build(&[chunk(&text)], 8, 256);
    for (filter, order) in [("", "DESC"), ("", "ASC"), ("FILTER(?size * 2 < 400)", "DESC")] {
        let answer = |key: &str| {
            let body = format!("{{ ?n :on ?day ; :size ?size {filter} }}");
            let query = format!("SELECT ?n ?day {body} ORDER BY {order}({key}) ?size LIMIT 5 OFFSET 1");
            (ask(&shards.reader(), View::Expanded, LIMITS, &query).unwrap(), shards.reply_bytes.load(Relaxed))
        };
        let ((expected, all_bytes), (found, bytes)) = (answer("COALESCE(?day)"), answer("?day"));
        assert_eq!(found, expected);
        assert!(bytes * 5 < all_bytes, "{order} {filter}: {bytes} of {all_bytes} bytes");
    }
}

/// The number of solutions of `body`, and how often the evaluator checked its time limit, which grows with its work.
fn count_and_checks(shards: &Arc<Metered>, body: &str) -> (String, usize) {
    let checks = AtomicUsize::new(0);
    let proceed = || {
        checks.fetch_add(1, Relaxed);
        Ok(())
    };
    let query = format!("SELECT (COUNT(*) AS ?n) {{ {body} }}");
    let answer = ask(&shards.reader(), View::Expanded, Limits { proceed: &proceed, ..LIMITS }, &query);
    (answer.unwrap().concat(), checks.load(Relaxed))
}

#[test]
fn a_join_on_a_variable_that_may_be_unbound_does_not_compare_all_pairs() {
    let text = String::from_iter((0..3000).map(|n| format!(":n{n} :size {n} . ")));
    let shards = Metered::build(&[chunk(&(text + ":odd :size 'large' ."))], 2, 256);
    let count = |body: &str| count_and_checks(&shards, body);
    let (left, right) = ("{ ?a :size ?x BIND(?x + 1 AS ?k) }", "{ ?b :size ?y BIND(?y + 2 AS ?k) }");
    let (_, checks_of_one_side) = count(&format!("{left} FILTER(?k > 0)"));
    // On each side `:odd` has no `?k`, and so joins with every row of the other.
    for (operator, expected) in [("", 2999 + 2 * 3000 + 1), ("OPTIONAL", 2999 + 2 * 3000 + 1), ("MINUS", 2)] {
        let (answer, checks) = count(&format!("{left} {operator} {{ {right} }}"));
        assert_eq!(answer, expected.to_string(), "{operator}");
        assert!(checks < 10 * checks_of_one_side, "{operator}: {checks} against {checks_of_one_side}");
    }
}

#[test]
fn rows_that_leave_shared_variables_unbound_are_not_compared_with_all_others() {
    let text: String = (0..3000).map(|n| format!(":n{n} :p {n} ; :q {} ; :in :g . ", n + 1)).collect();
    let shards = Metered::build(&[chunk(&text)], 4, 256);
    let count = |body: &str| count_and_checks(&shards, body);
    let left = "{ ?a :p ?x } UNION { ?a :q ?y }";
    let (_, checks_of_one_side) = count(&format!("{left} FILTER(COALESCE(?x, ?y) >= 0)"));
    let cases = [
        ("MINUS { { ?b :q ?x } UNION { ?b :p ?y } }", 2),
        ("MINUS { ?b :q ?x ; :p ?y }", 2),
        ("{ SELECT ?x ?y { ?b :q ?x ; :p ?y } }", 2 * 2999),
        ("OPTIONAL { ?a :in ?g } MINUS { ?b :in ?g }", 0),
    ];
    for (rest, expected) in cases {
        let (answer, checks) = count(&format!("{left} {rest}"));
        assert_eq!(answer, expected.to_string(), "{rest}");
        assert!(checks < 10 * checks_of_one_side, "{rest}: {checks} against {checks_of_one_side}");
    }
}

#[test]
fn a_volatile_function_is_called_once_for_each_solution_of_its_own_group() {
    let shards = Metered::build(&[chunk(":a :p 1 ; :q 1, 2, 3 . :b :p 2 ; :q 4 .")], 2, 256);
    let cases = [
        ("BIND(UUID() AS ?u) ?s :q 1, ?o", "1"),
        ("?s :p ?n BIND(BNODE() AS ?u) ?s :q ?o", "2"),
        ("?s :q ?o OPTIONAL { BIND(RAND() AS ?u) }", "1"),
        ("?s :q ?o OPTIONAL { ?s :p ?n BIND(BNODE('x') AS ?u) FILTER(?o > 1) }", "2"),
        ("?s :q ?o OPTIONAL { ?s :p ?n OPTIONAL { BIND(STRUUID() AS ?u) } }", "1"),
        ("?s :q ?o OPTIONAL { { BIND(UUID() AS ?u) } UNION { ?s :p ?n BIND(UUID() AS ?u) } }", "3"),
        ("?s :q ?o { { BIND(UUID() AS ?u) } UNION { SELECT (UUID() AS ?u) {} } }", "2"),
        // These are called for each row.
        ("?s :q ?o OPTIONAL { ?s :p ?n } BIND(UUID() AS ?u)", "4"),
    ];
    for (body, expected) in cases {
        for seed in 0..20 {
            let query = format!("SELECT (COUNT(DISTINCT ?u) AS ?k) {{ {body} }}");
            assert_eq!(
                ask(&shards.misled_reader(seed), View::Expanded, LIMITS, &query).unwrap(),
                [expected],
                "{body}"
            );
        }
    }
}

#[test]
fn rows_that_agree_share_one_draw_of_a_minus() {
    let text = String::from_iter((0..64).map(|n| format!(":a :q {n} . ")));
    let reader = Metered::build(&[chunk(&(text + ":a :p 1 ."))], 2, 256).reader();
    let query = "SELECT ?o { ?s :q ?o MINUS { ?s :p ?n FILTER(RAND() < 0.5) } }";
    let kept = ask(&reader, View::Expanded, LIMITS, query).unwrap().len();
    assert!(kept == 0 || kept == 64, "{kept}");
}

#[test]
fn a_label_names_one_new_blank_node_in_each_solution() {
    let shards = Metered::build(&[chunk(":a :p 1 ; :q 1, 2, 3 . :b :p 1 ; :q 4 .")], 2, 256);
    let cases = [
        ("{ ?s :p ?n } UNION { ?t :q ?o }", "6"),
        (":a :p ?n OPTIONAL { ?s :q ?o }", "4"),
        ("{ SELECT ?n { ?s :p ?n } }", "2"),
    ];
    for (body, expected) in cases {
        let body = format!("{body} BIND(BNODE('x') AS ?u) BIND(BNODE('x') AS ?v) FILTER(?u = ?v)");
        let query = format!("SELECT (COUNT(DISTINCT ?u) AS ?k) {{ {body} }}");
        assert_eq!(ask(&shards.reader(), View::Expanded, LIMITS, &query).unwrap(), [expected], "{body}");
    }
}

/// The index of values is coarse, and must miss nothing. The planner makes nothing of a test inside `IF`.
#[test]
fn comparisons_find_through_the_index_what_they_find_without() {
    let literals = "0 -0.0e0 1 01 1.0 1e0 '1'^^xsd:float '1'^^xsd:byte 0.1 1e-1 '0.1'^^xsd:float -0.1 '-0.1'^^xsd:float \
        16777217 '16777216'^^xsd:float 9007199254740993 9007199254740992e0 'INF'^^xsd:double '1e39'^^xsd:float 'NaN'^^xsd:double \
        0.10000000000000000001 -100000000000000000000 2000000000000000000000000000000000000000 '0'^^xsd:float \
        0.00000000000000000000000000000000000000000000000001 '-INF'^^xsd:float 'one'^^xsd:integer '1' '1'@en '1'^^:unit true '1'^^xsd:boolean false :a \
        '2020-01-01T00:00:00Z'^^xsd:dateTime '2020-01-01T02:00:00+02:00'^^xsd:dateTime '2019-12-31T24:00:00'^^xsd:dateTime \
        '2020-01-01T00:00:00'^^xsd:dateTime '2020-01-01T00:00:00.001Z'^^xsd:dateTime '1900-01-01T00:00:00'^^xsd:dateTime \
        '-5391559471917-01-01T00:00:00Z'^^xsd:dateTime \
        '2020-01-01'^^xsd:date '2020-01-01Z'^^xsd:date '2020-01-02+12:00'^^xsd:date '2020-01-01-12:00'^^xsd:date \
        '12:00:00Z'^^xsd:time '13:00:00+01:00'^^xsd:time '24:00:00'^^xsd:time '00:00:00'^^xsd:time '2020'^^xsd:gYear '2021'^^xsd:gYear \
        'P1Y'^^xsd:duration 'P12M'^^xsd:yearMonthDuration 'PT24H'^^xsd:dayTimeDuration 'P1D'^^xsd:duration";
    let literals = Vec::from_iter(literals.split_whitespace());
    let night =
        |part: &[&str]| chunk(&String::from_iter(part.iter().map(|it| format!("[] :p {it} ; :q {it} . "))));
    let shards = Metered::build(&Vec::from_iter(literals.chunks(20).map(night)), 3, 256);
    let mut queries =
        Vec::from_iter(["?a = ?b", "sameTerm(?a, ?b)"].map(|it| ("?x :p ?a . ?y :q ?b", it.to_owned())));
    queries.push(("?x :p ?a . ?y :q ?b . ?z :q ?c", "?a >= ?b && ?a <= ?c".to_owned()));
    for (literal, operator) in
        literals.iter().flat_map(|it| ["=", "<", "<=", ">", ">="].map(|operator| (it, operator)))
    {
        queries.push(("?x :p ?a", format!("?a {operator} {literal}")));
    }
    for (patterns, test) in queries {
        let answer = |test: &str, seed| {
            let query = format!("SELECT ?a ?b {{ {patterns} FILTER({test}) }}");
            let mut lines = ask(&shards.misled_reader(seed), View::Expanded, LIMITS, &query).unwrap();
            lines.sort();
            lines
        };
        let expected = answer(&format!("IF({test}, true, false)"), 0);
        (0..4).for_each(|seed| assert_eq!(answer(&test, seed), expected, "{test}"));
    }
}

#[test]
fn a_plan_is_shown_with_the_solutions_that_were_expected_and_found() {
    let text = String::from_iter((0..3000).map(|n| format!(":n{n} :in :g{} ; :size {n} . ", n % 3)));
    let reader = Metered::build(&[chunk(&(text + ":n1 :name 'one' ."))], 2, 256).reader();
    let query = "SELECT (COUNT(*) AS ?k) { ?n :size ?size ; :in :g1 MINUS { ?n :name [] } FILTER(?size * ?size < 100) }";
    let query = Query {
        text: &format!("{PREFIXES}{query}"),
        base_iri: None,
        view: View::Expanded,
        dataset: &Default::default(),
    };
    let plan = query.plan(&reader, LIMITS, PlanDetail::Found).unwrap();
    let figures = |step: &str| {
        let line = plan.lines().find(|line| line.contains(step)).expect(step);
        Vec::from_iter(line.split_whitespace().map_while(|word| word.parse::<u64>().ok()))
    };
    assert_eq!(figures("<http://e/g1>"), [1000], "{plan}");
    assert_eq!(figures("filter"), [400, 2], "{plan}");
    assert_eq!(figures("group by"), [1, 1], "{plan}");
    assert!(!query.plan(&reader, LIMITS, PlanDetail::Expected).unwrap().contains("found"));
}
