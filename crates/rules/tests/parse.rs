//! Rule files from text to rule set.

use tessera_rules::{RuleError, RuleFile, RuleSet, Slot};

const PREFIXES: &str = "@prefix : <x:> . @prefix log: <http://www.w3.org/2000/10/swap/log#> . \
    @prefix math: <http://www.w3.org/2000/10/swap/math#> . @prefix t: <urn:tessera:> . \
    @prefix string: <http://www.w3.org/2000/10/swap/string#> . \
    @prefix helper: <urn:tessera:helper:> . @prefix xsd: <http://www.w3.org/2001/XMLSchema#> .\n";

/// Parses `text`, which starts on line 2.
fn parse(text: &str) -> Result<RuleSet, RuleError> {
    RuleSet::parse(&[RuleFile { name: "my.n3".into(), text: format!("{PREFIXES}{text}") }])
}

#[test]
fn built_in_sets_combine_without_repeats() {
    let cases: [(&[&str], usize, bool); 5] = [
        (&["rdfs"], 8, false),
        (&["equality"], 0, true),
        (&["owl-horst"], 24, true),
        (&["rdfs", "owl-horst", "equality"], 24, true),
        (&[], 24, true),
    ];
    for (arguments, rules, equality) in cases {
        let set = RuleSet::parse(&RuleFile::resolve_all(arguments).unwrap()).unwrap();
        assert_eq!((set.rules.len(), set.equality), (rules, equality), "{arguments:?}");
        assert!(set.rules.iter().all(|rule| rule.name.starts_with("rdf")));
    }
}

#[test]
fn rules_are_told_apart_by_shape() {
    let three =
        "{?a = ?b} => {?b = ?a}. {?a ?p ?o. ?a = ?b} => {?b ?p ?o}. {?a = ?b. ?s ?a ?o} => {?s ?b ?o}.";
    let fourth = |test| format!("{three} {{?s ?p ?a. {test} ?a = ?b}} => {{?s ?p ?b}}.");
    // (case, text, rules left, equality)
    let cases = [
        ("equality respelled", &*fourth("?b a t:Resource."), 0, true),
        ("equality that replaces by literals", &fourth(""), 4, false),
        ("part of equality", three, 3, false),
        ("renamed", "{?a :p ?b. ?b :q ?c} => {?a :r ?c}. {?y :q ?z. ?x :p ?y} => {?x :r ?z}.", 1, false),
        ("reversed head", "{?a :p ?b} => {?a :q ?b}. {?a :p ?b} => {?b :q ?a}.", 2, false),
        (
            "repeated variable",
            "{?a :p ?b. ?b :p ?a} => {?a :q ?b}. {?a :p ?b. ?b :p ?b} => {?a :q ?b}.",
            2,
            false,
        ),
        (
            "tests on values",
            "{?a :p ?b, ?c. ?b math:lessThan 1} => {?a :q ?b}. {?x :p ?z, ?y. ?y math:lessThan 1} => {?x :q ?y}.
             {?a :p ?b, ?c. ?c math:lessThan 1} => {?a :q ?b}. {?a :p ?b, ?c. ?b math:lessThan 2} => {?a :q ?b}.
             {?a :p ?b, ?c. ?b math:equalTo 1} => {?a :q ?b}. {?a :p ?b, ?c} => {?a :q ?b}.",
            5,
            false,
        ),
        ("facts", ":a :p :b, :c. {} => {:a :p :b}. true => {:a :p :d}.", 3, false),
        ("nothing", "", 0, false),
    ];
    for (case, text, rules, equality) in cases {
        let set = parse(text).unwrap();
        assert_eq!((set.rules.len(), set.equality), (rules, equality), "{case}");
    }
}

#[test]
fn blank_nodes_are_variables_and_constants_are_canonical() {
    let text = "\n{ ?a :p [ :q \"\\u0041\"^^xsd:string ] }\n => { ?a :r 'b'@EN } .";
    let set = parse(text).unwrap();
    let constant = |text: &str| Slot::Constant(text.into());
    let rule = &set.rules[0];
    assert_eq!(rule.name, "my.n3:3");
    assert_eq!(rule.body[0], [Slot::Variable(0), constant("<x:q>"), constant("\"A\"")]);
    assert_eq!(rule.head, [[Slot::Variable(1), constant("<x:r>"), constant("\"b\"@en")]]);
    assert_eq!(parse(text).unwrap(), set, "every node must read the same rules");
}

#[test]
fn a_brace_in_a_string_or_a_comment_opens_no_formula() {
    let text = r#"# it's {
        { ?a :p\' "{", '\'{', """a"{""", '''{''{''', <x:#'> } => { ?a :q\# "{}" } ."#;
    let rule = &parse(text).unwrap().rules[0];
    let objects = rule.body.iter().chain(&rule.head).map(|atom| atom[2].constant().unwrap());
    assert_eq!(Vec::from_iter(objects), [r#""{""#, r#""'{""#, r#""a\"{""#, r#""{''{""#, "<x:#'>", r#""{}""#]);
}

#[test]
fn helper_relations_are_told_apart_by_arity_and_belong_to_their_file() {
    let text = format!("{PREFIXES}{{ ?a :p ?b . ?a helper:h ?b }} => {{ ?a (helper:h ?b) ?a }} .");
    let set = RuleSet::parse(&["one", "two"].map(|name| RuleFile { name: name.into(), text: text.clone() }));
    let rules = set.unwrap().rules;
    assert_eq!(rules.len(), 2);
    for (relation, rule) in (0..).step_by(2).zip(rules) {
        assert_eq!(rule.body[1][1], Slot::Helper { relation, arguments: vec![] });
        let ternary = Slot::Helper { relation: relation + 1, arguments: vec![1] };
        assert_eq!(rule.head, [[Slot::Variable(0), ternary, Slot::Variable(0)]]);
    }
}

#[test]
fn refusals_give_file_line_and_reason() {
    let cases = [
        ("{ ?a :p ?b }\n=> { ?a :q ?c } .", 3, "unsafe: nothing gives ?c"),
        ("{ ?a :p ?b . ?c a t:Resource } => { ?a :q ?b } .", 2, "unsafe"),
        (":a :p 'a'^^<http://www.w3.org/1999/02/22-rdf-syntax-ns#langString> .", 2, "needs a language"),
        ("?a :p :b .", 2, "unsafe"),
        ("{ ?a :p ?b } => { ?a :q [] } .", 2, "invent"),
        ("{ ?a :p _:b } => { ?a :q _:b } .", 2, "invent"),
        ("{ ?a :p ?b .\n ?a log:notIncludes { ?a :q ?b } } => { ?a :r ?b } .", 3, "negates"),
        ("{ ?a :p ?b . (?b 1) math:sum ?c } => { ?a :r ?c } .", 2, "math#sum> is not supported"),
        ("{ ?a :p ?b .\n ?c math:equalTo ?b } => { ?a :r ?b } .", 3, "unsafe: nothing gives ?c"),
        ("{ ?a :p ?b } => { ?b math:lessThan 3 } .", 2, "lessThan> is a test"),
        ("{ ?a :p ?b .\n ?b string:matches '(a' } => { ?a :r ?b } .", 3, "cannot be used: unclosed group"),
        ("{ ?a :p ?b . ?b string:matches '(a{999}){999}' } => { ?a :r ?b } .", 2, "size limit"),
        ("{ ?a :p ?b . ?a log:notEqualTo ?b } => { ?a :r ?b } .", 2, "tell equal terms apart"),
        ("{ ?a :p ?b . ?a log:notEqualTo ?b } => { ?a = ?b . ?a :r ?b } .", 2, "tell equal terms apart"),
        ("{ ?a :p ?b, ?c . ?a log:notEqualTo ?c } => { ?a = ?b } .", 2, "tell equal terms apart"),
        ("{ ?a :p ?b } => { ?b a t:Resource } .", 2, "is a test"),
        ("{ ?a :p helper:h } => { ?a :q ?a } .", 2, "is a predicate"),
        ("{ ?a :p ?b } => { ?a (helper:h :c) ?b } .", 2, "is a predicate"),
        ("{ ?a :p ?b } => { ?a (helper:h ?a ?c) ?b } .", 2, "nothing gives ?c"),
        ("{ ?a :p (helper:h ?b) } => { ?a :q ?b } .", 2, "is a predicate"),
        ("{ ?a :p ?b . ?a t:notSameTerm :c } => { ?a :q ?b } .", 2, "apply it to variables"),
        ("{ ?a :q ?b } <= { ?a :p ?b } .", 2, "backward"),
        ("{ ?a ?p ?b } => { ?a (t:asserted ?p) ?b } .", 2, "only in a body"),
        ("{ ?a t:asserted ?b } => { ?a :p ?b } .", 2, "(tessera:asserted ?p)"),
        ("{ ?a :p ?b .\n ?a t:notSameTrem ?b } => { ?a :q ?b } .", 3, "mean <urn:tessera:notSameTerm>"),
        ("{ ?a :p ?b . ?a a t:Iri } => { ?a :q ?b } .", 2, "mean <urn:tessera:IRI>"),
        ("{ ?a (t:assertd ?p) ?b } => { ?a :q ?b } .", 2, "mean <urn:tessera:asserted>"),
        ("{ ?a :p ?b } => { ?a t:violate :c } .", 2, "mean <urn:tessera:violates>"),
        ("{ ?a :p ?b . ?b t:lessThan 1 } => { ?a :q ?b } .", 2, "math#lessThan>?"),
        ("{ ?a :p ?b . ?b math:lesThan 1 } => { ?a :q ?b } .", 2, "math#lessThan>?"),
        ("{ ?a :p ?b . ?b <urn:tesera:notSameTerm> ?a } => { ?a :q ?b } .", 2, "did you mean"),
        (
            "{ ?a :p ?b . ?b <https://w3.org/2000/10/swap/log#notEqualTo> ?a } => { ?a = ?b } .",
            2,
            "log#notEqualTo>?",
        ),
        (
            "{ ?a :p ?b . ?b <http://www.w3.org/2000/01/swap/math#equalTo> 1 } => { ?a :q ?b } .",
            2,
            "math#equalTo>?",
        ),
        (
            "{ ?a :p ?b . (?b 1) <https://www.w3.org/2000/10/swap/math#sum> ?c } => { ?a :q ?c } .",
            2,
            "not supported",
        ),
        ("{ ?a :p ?b . ?b t:search 'a' } => { ?a :q ?b } .", 2, "not supported"),
        ("{ ?a :p ?b . ?b t:inDatatype 'xsd:itn' } => { ?a :q ?b } .", 2, "known datatype"),
        ("{ ?a :p ?b . ?b t:notInDatatype xsd:int } => { ?a :q ?b } .", 2, "known datatype"),
        ("{ ?a :p ?b } => false .", 2, "`false`"),
        ("{ ?a :p ?b } => { { ?a :q ?c } => { ?a :r ?c } } .", 2, "formula"),
        ("{ :a :p :b } .", 2, "formula"),
        ("{ ?a :p {} } => { ?a :q ?a } .", 2, "formula"),
        ("{ ?a :p '{' .\n ?a :p ( { # }\n } ) } => { ?a :q ?a } .", 4, "formula"),
        ("\n{} .", 3, "formula"),
        ("_:b => { :a :p :b } .", 2, "braces on its left"),
        ("[] => { :a :p :b } .", 2, "braces on its left"),
        ("{ ?a :p ?b } => {} .", 2, "triples in braces on its right"),
        ("\n\n{ ?a :p } => { ?a :q ?a } .", 4, "a rule looks like"),
        ("{ ?a :p ?b } => { ?a :q ?b ", 2, "a rule looks like"),
    ];
    for (text, line, reason) in cases {
        let message = parse(text).expect_err(text).to_string();
        assert!(message.starts_with(&format!("my.n3:{line}: ")), "{text}: {message}");
        assert!(message.contains(reason), "{text}: {message}");
    }
    assert!(matches!(RuleFile::resolve("owl-hurst"), Err(RuleError::Unreadable { .. })));
}

#[test]
fn owl_el_shows_no_edges_to_a_set_that_would_misread_them() {
    let with = |other: Vec<RuleFile>| RuleSet::parse(&[other, RuleFile::resolve("owl-el").unwrap()].concat());
    let has_edges = |other| with(other).unwrap().rules.iter().any(|rule| rule.name == "el-edge");
    for set in RuleFile::BUILT_IN_SETS {
        assert_eq!(
            has_edges(RuleFile::resolve(set).unwrap()),
            ["datatypes", "owl-el", "none"].contains(&set),
            "{set}"
        );
    }
    let own = |text: &str| vec![RuleFile { name: "my.n3".into(), text: text.into() }];
    assert!(has_edges(own("{ ?a <x:p> ?b } => { ?b <x:q> ?a } .")));
    let equality = own(&RuleFile::resolve("equality").unwrap()[0].text);
    assert!(matches!(with(equality), Err(RuleError::TellsEqualTermsApart(_))));
}

#[test]
fn names_that_only_resemble_built_ins_are_ordinary() {
    let contact = "<http://www.w3.org/2000/10/swap/pim/contact#fullName>";
    parse(&format!("{{ ?a :contains ?b ; a :IRI ; {contact} ?c }} => {{ ?a t:violates t:mine }} .")).unwrap();
}

#[test]
fn a_rule_that_needs_edges_is_refused_where_there_are_none() {
    let prefixes = "PREFIX : <x:> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>\n";
    // (file, text, whether it needs edges)
    let cases = [
        ("a.n3", include_str!("../../../examples/located-in.n3"), true),
        ("a.srl", "RULE { ?x a ?d } WHERE { ?x a ?c . ?c :partOf ?d }", true),
        (
            "a.srl",
            "RULE { ?x :outside :N } WHERE { ?x a ?c . :N rdfs:subClassOf [] NOT { ?c :partOf :N } }",
            true,
        ),
        ("a.n3", "{ ?c :partOf ?d . ?d rdfs:subClassOf ?e . ?x a ?c } => { ?c :partOf ?e } .", true),
        ("a.n3", "{ ?x a ?c . ?c :replacedBy ?d } => { ?x a ?d } . :replacedBy a :Property .", false),
        (
            "a.srl",
            "RULE { ?x a ?d } WHERE { ?x a ?c . ?c :replacedBy ?d } DATA { :replacedBy a :Property }",
            false,
        ),
        ("a.n3", "{ ?x :partOf ?y . ?y a ?c . ?c rdfs:label ?l } => { ?x :in ?c ; rdfs:label ?l } .", false),
        ("a.srl", include_str!("../../../examples/direct-parents.srl"), false),
    ];
    for (name, text, needs_edges) in cases {
        for set in RuleFile::BUILT_IN_SETS {
            let mut files = RuleFile::resolve_all(&["owl-el", set]).unwrap();
            files.push(RuleFile { name: name.into(), text: format!("{prefixes}{text}") });
            let refusal = RuleSet::parse(&files).err().map(|it| it.to_string());
            let is_refused = refusal.as_ref().is_some_and(|it| it.contains(&format!("leave out {set},")));
            assert_eq!(
                is_refused,
                needs_edges && !RuleFile::is_el_alone(&files),
                "{set}, {text}: {refusal:?}"
            );
            assert!(needs_edges || refusal.is_none(), "{set}, {text}: {refusal:?}");
        }
    }
}

#[test]
fn tests_on_terms_are_refused_with_equality() {
    let equality = &RuleFile::resolve("equality").unwrap()[0].text;
    for test in ["?a a t:IRI", "?b a t:BlankNode", "?a t:notSameTerm ?b"] {
        let rule = format!("{{ ?a :p ?b . {test} }} => {{ ?a :q ?b }} .\n");
        assert_eq!(parse(&rule).unwrap().rules[0].tests.len(), 1);
        let message = parse(&(rule + equality)).unwrap_err().to_string();
        assert!(message.starts_with("my.n3:2: ") && message.contains("equal terms apart"), "{message}");
    }
    let asserted = parse(&format!("{{ ?a (t:asserted ?p) ?b }} => {{ ?a :q ?b }} .\n{equality}"));
    assert!(matches!(asserted, Err(RuleError::TellsEqualTermsApart(_))));
}

#[test]
fn many_rules_and_long_ones_are_told_apart_without_trying_everything() {
    let facts: String = (0..100_000).map(|n| format!(":s{n} :p :o .\n")).collect();
    let star: String = (0..30).map(|n| format!("?a :p ?x{n} . ")).collect();
    let long =
        ["?a :q ?b", "?b :q ?a", "?a :q ?b"].map(|last| format!("{{ {star} {last} }} => {{ ?a :r ?a }} ."));
    assert_eq!(parse(&(facts + &long.concat())).unwrap().rules.len(), 100_002);
}

#[test]
fn what_a_file_costs_is_bounded_by_its_size() {
    let numbered = |count, text: fn(usize) -> String| (0..count).map(text).collect::<String>();
    let wide = format!("{{ {} }} => {{ ?a :q 1 }}.", numbered(65, |n| format!("?a :p ?x{n}. ")));
    assert!(parse(&wide).map(drop).unwrap_err().to_string().contains("a body may have 64"));

    // They have the same constants, and most differ only in their last atom.
    let alike = numbered(2000, |n| {
        let [a, b, c, d] = [n % 7, n / 7 % 7, n / 49 % 7, n / 343];
        format!("{{ ?s :p ?x0, ?x1, ?x2, ?x3, ?x4, ?x5. ?x6 ?x{a} ?x{b} }} => {{ ?x{c} :r ?x{d} }}.\n")
    });
    let comments = "# A line about nothing, of which there are many before the first rule.\n".repeat(5000);
    assert!(parse(&(comments + &alike)).unwrap().rules.len() > 1000);
}

#[test]
fn a_rule_that_can_never_fire_is_refused_when_it_is_given() {
    let check = |name: &str, text: String| RuleFile::check_none_idle(&[RuleFile { name: name.into(), text }]);
    for (body, complaint) in [
        ("?a h:child ?b", None),
        ("?a h:chlid ?b", Some("helper:chlid with 0 arguments")),
        ("?a (h:child ?b) ?b", Some("helper:child with 1 arguments")),
    ] {
        let text = format!(
            "@prefix h: <urn:tessera:helper:> . {{ ?a <e:p> ?b }} => {{ ?b h:child ?a }} . {{ {body} }} => {{ ?a <e:q> ?b }} ."
        );
        match (check("own.n3", text), complaint) {
            (Err(error), Some(complaint)) => assert!(error.to_string().contains(complaint), "{error}"),
            (outcome, _) => assert!(outcome.is_ok() && complaint.is_none(), "{body}: {outcome:?}"),
        }
    }
    assert!(
        check("own.srl", "RULE { ?a <e:q> ?b } WHERE { ?a <urn:tessera:helper:child> ?b }".into()).is_err()
    );
    assert!(parse("{ ?a <e:p> ?b . ?a <urn:tesera:notSameTrem> ?b } => { ?a <e:q> ?b } .").is_err());
    for set in RuleFile::BUILT_IN_SETS {
        RuleFile::check_none_idle(&RuleFile::resolve(set).unwrap()).unwrap();
    }
}

#[test]
fn a_file_without_a_rule_is_refused_when_it_is_given_and_still_read_when_it_is_stored() {
    // (name, text, whether it is refused)
    let cases = [
        ("a.n3", "", true),
        ("none", "", true),
        ("a.n3", "# { ?a <x:p> ?b } => { ?b <x:p> ?a } .\n@prefix : <x:> .\n", true),
        ("ontology.ttl", "<x:a> <x:p> <x:b> .", true),
        ("a.srl", " \n", true),
        ("a.srl", "PREFIX : <x:> DATA { } # RULE", true),
        ("a.n3", "{} => { <x:a> <x:p> <x:b> } .", false),
        ("a.srl", "DATA { <x:a> <x:p> <x:b> }", false),
        ("a.srl", "IMPORTS <b.srl>", false),
    ];
    let other = RuleFile { name: "b.srl".into(), text: "RULE { ?a <x:p> 1 } WHERE { ?a <x:q> 1 }".into() };
    for (name, text, is_refused) in cases {
        let files = [other.clone(), RuleFile { name: name.into(), text: text.into() }];
        RuleSet::parse(&files).unwrap();
        match RuleFile::check_none_idle(&files) {
            Err(RuleError::NoRules(file)) => assert!(is_refused && file == name, "{text}"),
            outcome => assert!(outcome.is_ok() && !is_refused, "{text}"),
        }
    }
    assert_eq!(RuleSet::parse(&RuleFile::resolve_all(&["none"]).unwrap()).unwrap(), RuleSet::default());
}

#[test]
fn a_rule_that_needs_the_value_of_an_ill_typed_constant_is_refused_when_it_is_given() {
    for (name, condition, needs_value) in [
        ("a.n3", "?b math:greaterThan DAY", true),
        ("a.n3", "DAY math:notLessThan ?b", true),
        ("a.n3", "?b math:equalTo DAY", true),
        ("a.n3", "?a <e:p> DAY", false),
        ("a.srl", "FILTER(?b > DAY)", true),
        ("a.srl", "FILTER(isLiteral(?b) && ?b NOT IN (1, DAY))", true),
        ("a.srl", "NOT { ?a <e:r> ?c FILTER(IF(?c, ?c, DAY) != ?b) }", true),
        ("a.srl", "SET(?c := ?b - DAY)", true),
        ("a.srl", "FILTER(sameTerm(?b, DAY))", false),
    ] {
        for (day, is_valid) in [("2020-12-01", true), ("2020-13", false)] {
            let day = format!("\"{day}\"^^<http://www.w3.org/2001/XMLSchema#date>");
            let (body, head) =
                (format!("{{ ?a <e:p> ?b . {} }}", condition.replace("DAY", &day)), "{ ?a <e:q> ?b }");
            let text = match name {
                "a.n3" => {
                    format!("@prefix math: <http://www.w3.org/2000/10/swap/math#> . {body} => {head} .")
                }
                _ => format!("RULE {head} WHERE {body}"),
            };
            let files = [RuleFile { name: name.into(), text }];
            // A cluster that has stored such a rule goes on.
            RuleSet::parse(&files).unwrap();
            let refusal = RuleFile::check_none_idle(&files).err().map(|it| it.to_string());
            assert_eq!(refusal.is_some(), needs_value && !is_valid, "{body}: {refusal:?}");
            assert!(refusal.is_none_or(|it| it.contains("\"2020-13\" is not a valid")));
        }
    }
}

#[test]
fn an_ending_counts_in_any_case() {
    let text = "RULE { ?s a <e:Large> } WHERE { ?s <e:volume> ?v }".into();
    RuleSet::parse(&[RuleFile { name: "SIZES.SRL".into(), text }]).unwrap();
}
