//! Axioms as triples, by the W3C's [mapping to RDF graphs](https://www.w3.org/TR/owl2-mapping-to-rdf/).
//!
//! It checks the shape of an axiom, but not the kinds of the entities in it.

use std::collections::VecDeque;

use oxrdf::{BlankNode, GraphName, NamedNode, NamedOrBlankNode, Quad, Term};

use super::axioms::{Fault, Node, fault, standard};

pub struct Mapping {
    quads: VecDeque<Quad>,
    ontology: Term,
    blank_nodes: u64,
}

/// The triples that an axiom becomes.
#[derive(Clone, Copy)]
enum Shape {
    /// `a predicate b`
    Pair(&'static str),
    /// `a rdf:type class`
    Typed(&'static str),
    /// `a predicate b`, `b predicate c`, and so on.
    Chain(&'static str),
    /// A pair if there are two, and otherwise a node of the class with a list of members.
    Disjoint { predicate: &'static str, class: &'static str },
    /// `a predicate (b c ...)`
    List(&'static str),
    /// A node of the class `owl:NegativePropertyAssertion`, whose target has this predicate.
    Negative(&'static str),
}

fn shape(keyword: &str) -> Option<Shape> {
    use Shape::{Chain, Disjoint, List, Negative, Pair, Typed};
    Some(match keyword {
        "SubClassOf" => Pair("rdfs:subClassOf"),
        "SubObjectPropertyOf" | "SubDataPropertyOf" | "SubAnnotationPropertyOf" => Pair("rdfs:subPropertyOf"),
        "ObjectPropertyDomain" | "DataPropertyDomain" | "AnnotationPropertyDomain" => Pair("rdfs:domain"),
        "ObjectPropertyRange" | "DataPropertyRange" | "AnnotationPropertyRange" => Pair("rdfs:range"),
        "InverseObjectProperties" => Pair("owl:inverseOf"),
        "DatatypeDefinition" => Pair("owl:equivalentClass"),
        "FunctionalObjectProperty" | "FunctionalDataProperty" => Typed("owl:FunctionalProperty"),
        "InverseFunctionalObjectProperty" => Typed("owl:InverseFunctionalProperty"),
        "ReflexiveObjectProperty" => Typed("owl:ReflexiveProperty"),
        "IrreflexiveObjectProperty" => Typed("owl:IrreflexiveProperty"),
        "SymmetricObjectProperty" => Typed("owl:SymmetricProperty"),
        "AsymmetricObjectProperty" => Typed("owl:AsymmetricProperty"),
        "TransitiveObjectProperty" => Typed("owl:TransitiveProperty"),
        "EquivalentClasses" => Chain("owl:equivalentClass"),
        "EquivalentObjectProperties" | "EquivalentDataProperties" => Chain("owl:equivalentProperty"),
        "SameIndividual" => Chain("owl:sameAs"),
        "DisjointClasses" => Disjoint { predicate: "owl:disjointWith", class: "owl:AllDisjointClasses" },
        "DisjointObjectProperties" | "DisjointDataProperties" => {
            Disjoint { predicate: "owl:propertyDisjointWith", class: "owl:AllDisjointProperties" }
        }
        "DifferentIndividuals" => Disjoint { predicate: "owl:differentFrom", class: "owl:AllDifferent" },
        "DisjointUnion" => List("owl:disjointUnionOf"),
        "HasKey" => List("owl:hasKey"),
        "NegativeObjectPropertyAssertion" => Negative("owl:targetIndividual"),
        "NegativeDataPropertyAssertion" => Negative("owl:targetValue"),
        _ => return None,
    })
}

/// The class of the entities that `keyword` declares.
pub fn entity_class(keyword: &str) -> Option<&'static str> {
    Some(match keyword {
        "Class" => "owl:Class",
        "Datatype" => "rdfs:Datatype",
        "ObjectProperty" => "owl:ObjectProperty",
        "DataProperty" => "owl:DatatypeProperty",
        "AnnotationProperty" => "owl:AnnotationProperty",
        "NamedIndividual" => "owl:NamedIndividual",
        _ => return None,
    })
}

pub fn malformed(keyword: &str) -> Fault {
    fault(format!("`{keyword}` is unknown here, or has the wrong arguments"))
}

/// The annotations that `arguments` begin with, and the rest.
fn split_annotations(arguments: &[Node]) -> (&[Node], &[Node]) {
    arguments.split_at(arguments.iter().take_while(|node| node.is_call_of("Annotation")).count())
}

impl Mapping {
    pub fn new() -> Self {
        let ontology = BlankNode::new_unchecked("ontology").into();
        Self { quads: VecDeque::new(), ontology, blank_nodes: 0 }
    }

    pub fn next_quad(&mut self) -> Option<Quad> {
        self.quads.pop_front()
    }

    /// To be called once the quads of the axioms before have been taken.
    pub fn add(&mut self, axioms: &[Node]) -> Result<(), Fault> {
        self.quads.shrink_to(64);
        axioms.iter().try_for_each(|axiom| self.axiom(axiom))
    }

    fn axiom(&mut self, axiom: &Node) -> Result<(), Fault> {
        let Node::Call(keyword, arguments) = axiom else { return Err(fault("expected an axiom")) };
        let (annotations, arguments) = split_annotations(arguments);
        let triple = match (keyword.as_ref(), arguments) {
            ("Ontology", [] | [_] | [_, _]) => return self.ontology(arguments),
            ("Annotation", _) => return self.annotate(&self.ontology.clone(), std::slice::from_ref(axiom)),
            ("Import", [other]) => [self.ontology.clone(), standard("owl:imports").into(), self.term(other)?],
            ("Declaration", [entity @ Node::Call(kind, _)]) => {
                let class = entity_class(kind).ok_or_else(|| malformed(kind))?;
                [self.term(entity)?, standard("rdf:type").into(), standard(class).into()]
            }
            ("ClassAssertion", [class, individual]) => {
                [self.term(individual)?, standard("rdf:type").into(), self.term(class)?]
            }
            ("ObjectPropertyAssertion", [Node::Call(inverse, property), object, subject])
                if inverse == "ObjectInverseOf" && property.len() == 1 =>
            {
                [self.term(subject)?, self.term(&property[0])?, self.term(object)?]
            }
            (
                "ObjectPropertyAssertion" | "DataPropertyAssertion" | "AnnotationAssertion",
                [property, subject, object],
            ) => [self.term(subject)?, self.term(property)?, self.term(object)?],
            ("SubObjectPropertyOf", [Node::Call(chain, links), property])
                if chain == "ObjectPropertyChain" =>
            {
                [self.term(property)?, standard("owl:propertyChainAxiom").into(), self.list(links)?]
            }
            ("DLSafeRule", [Node::Call(first, body), Node::Call(second, head)])
                if first == "Body" && second == "Head" =>
            {
                let parts = [("swrl:body", self.atoms(body)?), ("swrl:head", self.atoms(head)?)];
                let rule = self.node("swrl:Imp", parts)?;
                return self.annotate(&rule, annotations);
            }
            _ => return self.regular_axiom(keyword, annotations, arguments),
        };
        self.assert(triple, annotations, "owl:Axiom")
    }

    fn regular_axiom(
        &mut self,
        keyword: &str,
        annotations: &[Node],
        arguments: &[Node],
    ) -> Result<(), Fault> {
        let (subject, predicate, object) =
            match (shape(keyword).ok_or_else(|| malformed(keyword))?, arguments) {
                (Shape::Pair(predicate) | Shape::Disjoint { predicate, .. }, [first, second]) => {
                    (self.term(first)?, predicate, self.term(second)?)
                }
                (Shape::Typed(class), [property]) => {
                    (self.term(property)?, "rdf:type", standard(class).into())
                }
                (Shape::List(predicate), [first, rest @ ..]) => {
                    (self.term(first)?, predicate, self.list(rest)?)
                }
                (Shape::Chain(predicate), [first, rest @ ..]) => {
                    let mut previous = self.term(first)?;
                    for next in rest {
                        let next = self.term(next)?;
                        self.assert(
                            [previous, standard(predicate).into(), next.clone()],
                            annotations,
                            "owl:Axiom",
                        )?;
                        previous = next;
                    }
                    return Ok(());
                }
                (Shape::Disjoint { class, .. }, [_, ..]) => {
                    let members = self.list(arguments)?;
                    let node = self.node(class, [("owl:members", members)])?;
                    return self.annotate(&node, annotations);
                }
                (Shape::Negative(to_target), [property, source, target]) => {
                    let parts = [
                        ("owl:sourceIndividual", self.term(source)?),
                        ("owl:assertionProperty", self.term(property)?),
                        (to_target, self.term(target)?),
                    ];
                    let node = self.node("owl:NegativePropertyAssertion", parts)?;
                    return self.annotate(&node, annotations);
                }
                _ => return Err(malformed(keyword)),
            };
        self.assert([subject, standard(predicate).into(), object], annotations, "owl:Axiom")
    }

    fn ontology(&mut self, names: &[Node]) -> Result<(), Fault> {
        if let Some(name) = names.first() {
            self.ontology = self.term(name)?;
        }
        let ontology = self.ontology.clone();
        self.link(&ontology, "rdf:type", standard("owl:Ontology").into())?;
        let Some(version) = names.get(1) else { return Ok(()) };
        let version = self.term(version)?;
        self.link(&ontology, "owl:versionIRI", version)
    }

    /// Adds the triple and, if it has annotations, a node of the `class` that bears them.
    fn assert(&mut self, triple: [Term; 3], annotations: &[Node], class: &str) -> Result<(), Fault> {
        if annotations.is_empty() {
            return self.push(triple);
        }
        self.push(triple.clone())?;
        let roles = ["owl:annotatedSource", "owl:annotatedProperty", "owl:annotatedTarget"];
        let node = self.node(class, roles.into_iter().zip(triple))?;
        self.annotate(&node, annotations)
    }

    fn annotate(&mut self, subject: &Term, annotations: &[Node]) -> Result<(), Fault> {
        for annotation in annotations {
            let Node::Call(keyword, arguments) = annotation else { continue };
            let (nested, [property, value]) = split_annotations(arguments) else {
                return Err(malformed(keyword));
            };
            let triple = [subject.clone(), self.term(property)?, self.term(value)?];
            self.assert(triple, nested, "owl:Annotation")?;
        }
        Ok(())
    }

    /// A new blank node of the `class`, with these predicates and objects.
    pub fn node<'p>(
        &mut self,
        class: &str,
        parts: impl IntoIterator<Item = (&'p str, Term)>,
    ) -> Result<Term, Fault> {
        self.untyped_node([("rdf:type", standard(class).into())].into_iter().chain(parts))
    }

    pub fn untyped_node<'p>(
        &mut self,
        parts: impl IntoIterator<Item = (&'p str, Term)>,
    ) -> Result<Term, Fault> {
        let node = self.blank_node();
        parts.into_iter().try_for_each(|(predicate, object)| self.link(&node, predicate, object))?;
        Ok(node)
    }

    pub fn blank_node(&mut self) -> Term {
        self.blank_nodes += 1;
        BlankNode::new_unchecked(format!("n{}", self.blank_nodes)).into()
    }

    pub fn link(&mut self, subject: &Term, predicate: &str, object: Term) -> Result<(), Fault> {
        self.push([subject.clone(), standard(predicate).into(), object])
    }

    pub fn push(&mut self, triple: [Term; 3]) -> Result<(), Fault> {
        let [subject, predicate, object] = triple;
        let subject =
            NamedOrBlankNode::try_from(subject).map_err(|_| fault("a literal cannot be a subject"))?;
        let predicate = NamedNode::try_from(predicate).map_err(|_| fault("a property must be an IRI"))?;
        self.quads.push_back(Quad { subject, predicate, object, graph_name: GraphName::DefaultGraph });
        Ok(())
    }
}
