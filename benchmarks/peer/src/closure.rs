//! The dataflow, written by hand for these rules. The schema is closed by itself and sent to all workers, and only restrictions and
//! transitivity are inside the loop. The schema may change, but must be asserted, and must not speak of `rdf:type`.

use differential_dataflow::operators::arrange::arrangement::arrange_core;
use differential_dataflow::operators::iterate::VecVariable;
use differential_dataflow::operators::{Iterate, ThresholdTotal};
use differential_dataflow::trace::implementations::{ValBatcher, ValSpine};
use differential_dataflow::{AsCollection, VecCollection};
use timely::dataflow::channels::pact::{Exchange, Pipeline};
use timely::dataflow::operators::vec::Broadcast;
use timely::order::Product;

use crate::text::{is_literal, Dictionary, Triple};

type Set<'a, D> = VecCollection<'a, u32, D, i32>;
/// What to do with a triple of some predicate: a kind, a way, and a term.
type Action = (u8, u8, u32);
const COPY: u8 = 0;
const DOMAIN: u8 = 1;
const RANGE: u8 = 2;
const SOME: u8 = 3;
const ALL: u8 = 4;
const CHAIN: u8 = 5;
const HAS: u8 = 6;
const SAME: u8 = 0;
const TURNED: u8 = 1;
const TURNED_TWICE: u8 = 2;

/// Data stays on its worker and the schema is sent to all, so that no predicate or class is a hot key.
macro_rules! here {
    ($c:expr) => {
        arrange_core::<_, _, _, ValSpine<_, _, _, i32>>($c.inner, Pipeline, "here", ValBatcher::new)
    };
}
macro_rules! everywhere {
    ($c:expr) => {
        here!($c.inner.broadcast().as_collection())
    };
}

fn act(s: u32, o: u32, (kind, way, term): Action) -> Option<(u8, Triple)> {
    if way != SAME && is_literal(o) {
        return None;
    }
    Some((kind, if way == TURNED { (o, term, s) } else { (s, term, o) }))
}
fn typed((kind, (s, class, o)): (u8, Triple)) -> Option<(u32, u32)> {
    match kind {
        DOMAIN => Some((class, s)),
        RANGE if !is_literal(o) => Some((class, o)),
        _ => None,
    }
}
fn of(wanted: u8) -> impl Fn((u8, Triple)) -> Option<Triple> {
    move |(kind, it)| (kind == wanted).then_some(it)
}

/// Paths of one edge or more, with the way in which they leave a triple.
fn paths<'a>(edges: Set<'a, (u32, (u32, u8))>) -> Set<'a, (u32, (u32, u8))> {
    let from = edges.clone().arrange_by_key();
    edges.clone().iterate(|scope, known| {
        known
            .map(|(a, (b, way))| (b, (a, way)))
            .join_core(from.enter(scope), |_, &(a, way), &(c, step)| {
                Some((
                    a,
                    (
                        c,
                        if step == SAME {
                            way
                        } else if way == TURNED {
                            TURNED_TWICE
                        } else {
                            TURNED
                        },
                    ),
                ))
            })
            .concat(edges.enter(scope))
            .distinct_core::<i32>()
    })
}

pub fn closure<'a>(base: Set<'a, Triple>, terms: &Dictionary, horst: bool) -> Set<'a, Triple> {
    let rdfs = |name: &str| terms.id(format!("<http://www.w3.org/2000/01/rdf-schema#{name}>").as_bytes());
    let owl = |name: &str| terms.id(format!("<http://www.w3.org/2002/07/owl#{name}>").as_bytes());
    let a = terms.id(b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>");
    let (sc, sp, same_class, same_property) =
        (rdfs("subClassOf"), rdfs("subPropertyOf"), owl("equivalentClass"), owl("equivalentProperty"));
    let (symmetric, transitive) = (owl("SymmetricProperty"), owl("TransitiveProperty"));
    let mut words = vec![sc, sp, rdfs("domain"), rdfs("range")];
    if horst {
        words.extend([same_class, same_property]);
        words.extend(["inverseOf", "onProperty", "hasValue", "someValuesFrom", "allValuesFrom"].map(owl));
    }
    let (container, member, datatype, literal) =
        (rdfs("ContainerMembershipProperty"), rdfs("member"), rdfs("Datatype"), rdfs("Literal"));
    let schema = base.clone().flat_map(move |(s, p, o)| match p == a {
        true if o == container => Some((s, sp, member)),
        true if o == datatype => Some((s, sc, literal)),
        true => (horst && (o == symmetric || o == transitive)).then_some((s, p, o)),
        false => words.contains(&p).then_some((s, p, o)),
    });
    let pairs = |wanted: u32| schema.clone().flat_map(move |(s, p, o)| (p == wanted).then_some((s, o)));
    let both = |wanted: u32| pairs(wanted).flat_map(|(s, o)| [(s, o), (o, s)]);
    let declared = |class: u32| pairs(a).flat_map(move |(s, o)| (o == class).then_some(s));

    let above =
        paths(pairs(sc).concat(both(same_class)).map(|(c, d)| (c, (d, SAME)))).map(|(c, (d, _))| (c, d));
    let turns =
        both(owl("inverseOf")).concat(declared(symmetric).map(|p| (p, p))).map(|(p, q)| (p, (q, TURNED)));
    let flows = paths(pairs(sp).concat(both(same_property)).map(|(p, q)| (p, (q, SAME))).concat(turns));
    let wider = flows.clone().flat_map(|(p, (q, way))| (way == SAME).then_some((p, q)));
    let mut facts =
        above.clone().map(move |(c, d)| (c, sc, d)).concat(wider.clone().map(move |(p, q)| (p, sp, q)));
    if horst {
        let order = facts.clone();
        let mutual = order.clone().map(|it| (it, ())).semijoin(order.map(|(x, p, y)| (y, p, x)));
        facts = facts.concat(
            mutual.map(move |((x, p, y), ())| (x, if p == sc { same_class } else { same_property }, y)),
        );
    }

    // (kind, restriction, property, filler)
    let restriction = |name: &str, kind: u8| pairs(owl(name)).map(move |(v, w)| (v, (kind, w)));
    let restrictions = restriction("someValuesFrom", SOME)
        .concat(restriction("allValuesFrom", ALL))
        .concat(restriction("hasValue", HAS))
        .join_map(pairs(owl("onProperty")), |&v, &(kind, w), &p| (kind, v, p, w));
    let own = pairs(rdfs("domain"))
        .map(|(p, c)| (p, (DOMAIN, c)))
        .concat(pairs(rdfs("range")).map(|(p, c)| (p, (RANGE, c))))
        .concat(declared(transitive).map(|p| (p, (CHAIN, p))))
        .concat(restrictions.clone().map(|(kind, _, p, _)| (p, (if kind == ALL { ALL } else { SOME }, p))));
    let actions = flows
        .clone()
        .map(|(p, (q, way))| (q, (p, way)))
        .join_map(own.clone(), |_, &(p, way), &(kind, x)| (p, (kind, way, x)))
        .concat(own.map(|(p, (kind, x))| (p, (kind, SAME, x))))
        .concat(flows.flat_map(|(p, (q, way))| (p != q || way == TURNED).then_some((p, (COPY, way, q)))))
        .distinct_total_core::<i32>();
    let actions = everywhere!(actions);

    // Everything that needs no recursion is done once, outside the loop, with counts.
    let by_predicate = here!(base.clone().flat_map(move |(s, p, o)| (p != a).then_some((p, (s, o)))));
    let mut done = by_predicate.join_core(actions.clone(), |_, &(s, o), &action| act(s, o, action));
    let by_class = |types: Set<'a, (u32, u32)>| {
        let by_member = Exchange::new(|it: &((u32, u32), u32, i32)| {
            (it.0 .1 as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32
        });
        arrange_core::<_, _, _, ValSpine<_, _, _, i32>>(types.inner, by_member, "types", ValBatcher::new)
    };
    let mut types = vec![by_class(
        base.clone()
            .flat_map(move |(s, p, o)| (p == a).then_some((o, s)))
            .concat(done.clone().flat_map(typed)),
    )];

    if horst {
        let triggers =
            restrictions
                .clone()
                .map(|(kind, v, p, w)| if kind == SOME { (w, (kind, p, v)) } else { (v, (kind, p, w)) });
        let triggers = above
            .clone()
            .map(|(c, d)| (d, c))
            .join_map(triggers.clone(), |_, &c, &it| (c, it))
            .concat(triggers)
            .distinct_total_core::<i32>();
        let triggers = everywhere!(triggers);
        let asked = types[0]
            .clone()
            .join_core(triggers.clone(), |_, &x, &(kind, p, y)| Some((kind, (x, p, y))))
            .distinct_total_core::<i32>()
            .concat(restrictions.flat_map(|(kind, v, p, w)| (kind == HAS).then_some((SOME, (w, p, v)))));
        let edges = done.clone().filter(|it| it.0 >= SOME);
        let outer = base.scope();
        let (more_types, more_done) = outer.iterative::<u16, _, _>(|scope| {
            let (types_variable, new_types) =
                VecVariable::<_, (u32, u32), i32>::new(scope, Product::new(0, 1));
            let (links_variable, new_links) =
                VecVariable::<_, (u8, Triple), i32>::new(scope, Product::new(0, 1));
            let done = here!(new_links.clone().map(|(why, (s, p, o))| (p, (s, o, why)))).join_core(
                actions.enter(scope),
                |&p, &(s, o, why), &action| {
                    // A path is extended by single edges only.
                    if why == CHAIN && action.0 == CHAIN && action.2 == p && action.1 != TURNED {
                        None
                    } else {
                        act(s, o, action)
                    }
                },
            );
            let new_types = new_types.concat(done.clone().flat_map(typed));
            let edges = edges.enter(scope).concat(done.clone());
            let asked = here!(new_types.clone())
                .join_core(triggers.enter(scope), |_, &x, &(kind, p, y)| Some((kind, (x, p, y))))
                .concat(asked.enter(scope));
            let by_subject = |(s, p, o)| ((s, p), o);
            let by_object = |(s, p, o)| ((o, p), s);
            let some = asked
                .clone()
                .flat_map(of(SOME))
                .map(by_subject)
                .join_map(edges.clone().flat_map(of(SOME)).map(by_object), |_, &v, &u| (v, u));
            let all = asked
                .clone()
                .flat_map(of(ALL))
                .map(by_subject)
                .join_map(edges.clone().flat_map(of(ALL)).map(by_subject), |_, &w, &x| (w, x));
            types_variable.set(some.concat(all.filter(|it| !is_literal(it.1))).distinct_core::<i32>());
            let steps = edges.flat_map(of(CHAIN));
            let longer = new_links
                .clone()
                .flat_map(of(CHAIN))
                .concat(steps.clone())
                .map(by_object)
                .join_map(steps.map(by_subject), |&(_, p), &u, &w| (CHAIN, (u, p, w)));
            links_variable.set(longer.concat(asked.filter(|it| it.0 == HAS)).distinct_core::<i32>());
            (
                new_types.leave(outer),
                done.filter(|it| it.0 == COPY).concat(new_links.map(|(_, it)| (COPY, it))).leave(outer),
            )
        });
        types.push(by_class(more_types));
        done = done.concat(more_done);
    }
    let above = everywhere!(above);
    for types in types {
        facts = facts
            .concat(types.clone().as_collection(move |&c, &x| (x, a, c)))
            .concat(types.join_core(above.clone(), move |_, &x, &d| Some((x, a, d))));
    }
    facts
        .concat(base.filter(move |it| it.1 != a))
        .concat(done.flat_map(of(COPY)))
        .distinct_total_core::<i32>()
}
