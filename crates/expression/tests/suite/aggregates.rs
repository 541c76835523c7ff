//! An aggregate is the same however its values arrive: in any order, in parts, or with others that leave again.

use tessera_expression::{
    Accumulator,
    Aggregate::{self, Avg, Count, Max, Min, Sample, Sum},
};

use crate::constant;

#[test]
fn a_result_depends_only_on_the_values() {
    let joined = Aggregate::GroupConcat { separator: ", ".into() };
    // (aggregate, values, result; empty for an error)
    let cases = [
        (Count, "1 1/0 1", "2"),
        (Sum, "", "0"),
        (Sum, "1 02 3", "6"),
        (Sum, "1 0.25", "1.25"),
        (Sum, "9223372036854775807 1 -2", "9223372036854775806"),
        (Sum, "9223372036854775807 1", "9223372036854775808"),
        (Sum, "100000000000000000000.5 100000000000000000000.0", "200000000000000000000.5"),
        (Sum, "0.00000000000000000001 0.00000000000000000002", "0.00000000000000000003"),
        (Avg, "9223372036854775807 9223372036854775806", "9223372036854775806.5"),
        (
            Sum,
            "100000000000000000000.0 100000000000000000000.0 -150000000000000000000.5",
            "49999999999999999999.5",
        ),
        (Sum, "1e100 1 -1e100", "1.0E0"),
        (Sum, "1e308 1e308 -1e308 4.9e-324", "1.0E308"),
        (Sum, "0.1e0 0.1e0 0.1e0 0.1e0 0.1e0 0.1e0 0.1e0 0.1e0 0.1e0 0.1e0", "1.0E0"),
        (Sum, "9007199254740992e0 1 4.9e-324", "9.007199254740994E15"),
        (Sum, r#""0.5"^^xsd:float 0.25"#, r#""7.5E-1"^^xsd:float"#),
        (Sum, "1e0/0 1", r#""INF"^^xsd:double"#),
        (Sum, "1e0/0 -1e0/0", r#""NaN"^^xsd:double"#),
        (Sum, "0.33333333333333333333 0.66666666666666666667 0.5", "1.5"),
        (Sum, "-0.33333333333333333333 0.1", "-0.233333333333333333"),
        (Sum, "0.33333333333333333333 0.5e0", "8.333333333333334E-1"),
        (Sum, "100000000000000000001 -100000000000000000000", "1"),
        (Max, "0.1000000000000000055511151231257827 -100000000000000000000 5", "5"),
        (Sum, r#"1 "a""#, ""),
        (Avg, "", "0"),
        (Avg, "1 2", "1.5"),
        (Min, "", ""),
        (Min, "2 1 01 1.0 1e0", "01"),
        (Max, "0 1 01 1.0 1e0", "01"),
        (Max, "9 10 10", "10"),
        (Max, "1 1/0", ""),
        (Sample, "2 1/0 1", "1"),
        (joined.clone(), "1 1", r#""1, 1""#),
        (joined, "", r#""""#),
    ];
    let passing = ["5", "0.5", "-1e300", "0.1000000000000000000001", "0e0/0", r#""z""#, "1/0"].map(constant);
    let mut random = fastrand::Rng::with_seed(1);
    for (aggregate, written, result) in cases {
        let mut values: Vec<_> = written.split_whitespace().map(constant).collect();
        let expected = (!result.is_empty()).then(|| constant(result).unwrap().to_string());
        for _ in 0..100 {
            random.shuffle(&mut values);
            let mut parts = [(); 2].map(|()| Accumulator::new(&aggregate));
            values.iter().for_each(|value| parts[random.usize(..2)].add(value.as_ref(), 1));
            let [mut whole, part] = parts;
            whole.merge(postcard::from_bytes(&postcard::to_stdvec(&part).unwrap()).unwrap());
            let shown = |accumulator: &Accumulator| accumulator.result().map(|it| it.to_string());
            assert_eq!(shown(&whole), expected, "{aggregate:?} of {written}");

            let (guest, times) = (random.choice(&passing).unwrap().as_ref(), random.u64(1..4));
            whole.add(guest, times);
            if whole.remove(guest, times) {
                assert_eq!(shown(&whole), expected, "{aggregate:?} of {written}, once {guest:?} has left");
            } else {
                assert!(!matches!(aggregate, Count | Sum | Avg), "{aggregate:?} can always be undone");
            }
        }
    }
}
