//! The class expressions and property axioms that OBO's relations, qualifiers and tags stand for.

use super::names::Names;
use crate::axioms::{Fault, Node, cardinality};

pub fn restriction<'q>(
    names: &Names,
    relation: &str,
    filler: &str,
    qualifier: impl Fn(&str) -> Option<&'q str>,
) -> Result<Node, Fault> {
    let (property, filler) = (names.node(relation)?, names.node(filler)?);
    let plain = |keyword| Node::call(keyword, [property.clone(), filler.clone()]);
    let counted = |keyword, name| {
        let number = qualifier(name).map(cardinality).transpose()?;
        Ok::<_, Fault>(number.map(|number| Node::call(keyword, [number, property.clone(), filler.clone()])))
    };
    if [qualifier("cardinality"), qualifier("maxCardinality")].contains(&Some("0")) {
        return Ok(Node::call("ObjectAllValuesFrom", [property, Node::call("ObjectComplementOf", [filler])]));
    }
    let is_set = |name| qualifier(name).is_some_and(|it| it.eq_ignore_ascii_case("true"));
    let mut parts = Vec::new();
    parts.extend(counted("ObjectExactCardinality", "cardinality")?);
    parts.extend(counted("ObjectMinCardinality", "minCardinality")?);
    parts.extend(counted("ObjectMaxCardinality", "maxCardinality")?);
    if is_set("all_only") {
        parts.push(plain("ObjectAllValuesFrom"));
        parts.extend(is_set("all_some").then(|| plain("ObjectSomeValuesFrom")));
    }
    Ok(match parts.len() {
        0 if names.relation(relation).is_class_level => plain("ObjectHasValue"),
        0 => plain("ObjectSomeValuesFrom"),
        1 => parts.remove(0),
        _ => Node::call("ObjectIntersectionOf", parts),
    })
}

pub fn property_axiom(tag: &str) -> Option<&'static str> {
    Some(match tag {
        "is_a" => "SubObjectPropertyOf",
        "inverse_of" => "InverseObjectProperties",
        "equivalent_to" => "EquivalentObjectProperties",
        "disjoint_from" => "DisjointObjectProperties",
        "domain" => "ObjectPropertyDomain",
        "range" => "ObjectPropertyRange",
        _ => return None,
    })
}

pub fn characteristic(tag: &str) -> Option<&'static str> {
    Some(match tag {
        "is_transitive" => "TransitiveObjectProperty",
        "is_reflexive" => "ReflexiveObjectProperty",
        "is_symmetric" => "SymmetricObjectProperty",
        "is_asymmetric" => "AsymmetricObjectProperty",
        "is_functional" => "FunctionalObjectProperty",
        "is_inverse_functional" => "InverseFunctionalObjectProperty",
        _ => return None,
    })
}

/// For `logical-definition-view-relation`: a definition of a class says what the class has that `relation` to.
pub fn apply_view(relation: &Node, axiom: &mut Node) {
    let is_definition = axiom.is_call_of("EquivalentClasses");
    if let Node::Call(_, parts) = axiom
        && is_definition
        && parts.iter().filter(|it| matches!(it, Node::Term(_))).count() == 1
    {
        for class in
            parts.iter_mut().filter(|it| matches!(it, Node::Call(keyword, _) if keyword != "Annotation"))
        {
            *class = Node::call("ObjectSomeValuesFrom", [relation.clone(), class.clone()]);
        }
    }
}
