//! The axioms that a stanza stands for.

use hashbrown::HashSet;
use oxrdf::{Literal, Term};

use super::lines::{Qualifiers, Stanza, Values, Xref, modern};
use super::names::{Names, OBO, obo};
use super::restrictions::{characteristic, property_axiom, restriction};
use crate::axioms::{Fault, Node, fault, iri, literal};

/// Qualifiers that change what a line means. The others annotate it.
const LOGICAL_QUALIFIERS: [&str; 7] =
    ["cardinality", "minCardinality", "maxCardinality", "all_some", "all_only", "gci_relation", "gci_filler"];

#[derive(Clone, Copy, PartialEq)]
enum StanzaKind {
    Header,
    Class,
    ObjectProperty,
    AnnotationProperty,
    Individual,
}

impl StanzaKind {
    fn entity(self) -> &'static str {
        match self {
            Self::Header => "Ontology",
            Self::Class => "Class",
            Self::ObjectProperty => "ObjectProperty",
            Self::AnnotationProperty => "AnnotationProperty",
            Self::Individual => "NamedIndividual",
        }
    }

    /// Whether the value of `tag` is `true` or `false`.
    fn has_flag(self, tag: &str) -> bool {
        let of_relations = ["is_anti_symmetric", "is_cyclic", "is_metadata_tag", "is_class_level"];
        match self {
            Self::Header => false,
            _ if ["is_obsolete", "is_anonymous", "builtin"].contains(&tag) => true,
            Self::Class | Self::Individual => false,
            _ => of_relations.contains(&tag) || characteristic(tag).is_some(),
        }
    }
}

struct Translation<'a> {
    names: &'a Names,
    kind: StanzaKind,
    subject: Node,
    axioms: Vec<Node>,
    /// The operands of `intersection_of` and of `union_of`, each with their annotations.
    definitions: [(Vec<Node>, Vec<Node>); 2],
}

/// Keeps `line` at the number of the line that is being read.
pub fn axioms(stanza: &Stanza<'_>, names: &Names, line: &mut u64) -> Result<Vec<Node>, Fault> {
    let mut translation = Translation::begin(stanza, names)?;
    for (number, text) in stanza.lines() {
        *line = number;
        let (tag, values) = text.split_once(':').ok_or_else(|| fault("expected `tag: value`"))?;
        translation.line(modern(tag.trim_end()), Values(values))?;
    }
    let Translation { subject, mut axioms, definitions, .. } = translation;
    for (keyword, (mut operands, annotations)) in
        ["ObjectIntersectionOf", "ObjectUnionOf"].into_iter().zip(definitions)
    {
        if !operands.is_empty() {
            // A repeated stanza has often the same lines.
            let mut seen = HashSet::new();
            operands.retain(|operand| seen.insert(operand.clone()));
            let classes = [subject.clone(), Node::call(keyword, operands)];
            axioms.push(Node::call("EquivalentClasses", annotations.into_iter().chain(classes)));
        }
    }
    Ok(axioms)
}

fn string(text: impl Into<String>) -> Node {
    Node::term(Literal::new_simple_literal(text))
}

fn declaration(entity: &'static str, name: Node) -> Node {
    Node::call("Declaration", [Node::call(entity, [name])])
}

fn ontology_iri(name: &str) -> Result<Node, Fault> {
    let has_ending = name.ends_with(".owl");
    let full = if name.contains(':') {
        name.into()
    } else {
        [OBO, name, if has_ending { "" } else { ".owl" }].concat()
    };
    iri(full).map(Node::term)
}

impl<'a> Translation<'a> {
    fn begin(stanza: &Stanza<'_>, names: &'a Names) -> Result<Self, Fault> {
        let new = |kind, subject, axiom| Self {
            names,
            kind,
            subject,
            axioms: vec![axiom],
            definitions: Default::default(),
        };
        let kind = match stanza.kind {
            "" => {
                let (name, ontology) = (&names.ontology, ontology_iri(&names.ontology)?);
                let version = stanza.word("data-version").map(|it| format!("{OBO}{name}/{it}/{name}.owl"));
                let version = version.and_then(|version| iri(version).ok()).map(Node::term);
                let axiom = Node::call("Ontology", [ontology.clone()].into_iter().chain(version));
                return Ok(new(StanzaKind::Header, ontology, axiom));
            }
            "Term" => StanzaKind::Class,
            "Typedef" if stanza.says("is_metadata_tag") => StanzaKind::AnnotationProperty,
            "Typedef" => StanzaKind::ObjectProperty,
            "Instance" => StanzaKind::Individual,
            other => {
                return Err(fault(format!("a stanza is [Term], [Typedef] or [Instance], not [{other}]")));
            }
        };
        let id = stanza.word("id").ok_or_else(|| fault("the stanza has no `id:`"))?;
        let subject = names.node(&id)?;
        let mut translation = new(kind, subject.clone(), declaration(kind.entity(), subject.clone()));
        if names.relation(&id).full_id.is_some() {
            translation.annotate(&subject, "shorthand", string(id))?;
        }
        if let (None, Some(namespace)) = (stanza.word("namespace"), &names.default_namespace) {
            translation.annotate(&subject, "namespace", string(namespace))?;
        }
        Ok(translation)
    }

    fn line(&mut self, tag: &str, mut values: Values<'_>) -> Result<(), Fault> {
        let (names, subject) = (self.names, self.subject.clone());
        let next = |values: &mut Values<'_>| names.node(&values.id()?);
        let (keyword, arguments) = match (self.kind, tag) {
            (StanzaKind::Header, "ontology" | "data-version" | "idspace" | "owl-axioms") => return Ok(()),
            (kind, "id") if kind != StanzaKind::Header => return self.id_line(values),
            (StanzaKind::Header, "import") => ("Import", vec![ontology_iri(&values.id()?)?]),
            (StanzaKind::Header, "subsetdef" | "synonymtypedef") => return self.define_property(tag, values),
            (
                StanzaKind::Class,
                "is_a" | "relationship" | "intersection_of" | "union_of" | "equivalent_to" | "disjoint_from",
            ) => {
                return self.class_line(tag, values);
            }
            (StanzaKind::Individual, "instance_of") => ("ClassAssertion", vec![next(&mut values)?, subject]),
            (StanzaKind::Individual, "relationship") => {
                ("ObjectPropertyAssertion", vec![next(&mut values)?, subject, next(&mut values)?])
            }
            (StanzaKind::AnnotationProperty, "is_a") => {
                ("SubAnnotationPropertyOf", vec![subject, next(&mut values)?])
            }
            (StanzaKind::ObjectProperty, "transitive_over" | "holds_over_chain" | "equivalent_to_chain") => {
                let first = if tag == "transitive_over" { subject.clone() } else { next(&mut values)? };
                let chain = Node::call("ObjectPropertyChain", [first, next(&mut values)?]);
                let reversible = (tag == "equivalent_to_chain").then(|| {
                    Node::call("Annotation", [obo("IAO_isReversiblePropertyChain"), string("true")])
                });
                ("SubObjectPropertyOf", reversible.into_iter().chain([chain, subject]).collect())
            }
            (StanzaKind::ObjectProperty, _) if let Some(keyword) = property_axiom(tag) => {
                (keyword, vec![subject, next(&mut values)?])
            }
            (StanzaKind::ObjectProperty, _)
                if let Some(keyword) = characteristic(tag)
                    && { values }.flag()? =>
            {
                values.word();
                (keyword, vec![subject])
            }
            _ => return self.annotation_line(tag, values),
        };
        let qualifiers = values.end()?;
        check_unconditional(tag, &qualifiers)?;
        let annotations = self.annotations(qualifiers)?;
        self.axioms.push(Node::call(keyword, annotations.into_iter().chain(arguments)));
        Ok(())
    }

    /// Another id means that a heading is missing, and that the lines after it are about something else.
    fn id_line(&mut self, values: Values<'_>) -> Result<(), Fault> {
        let mut rest = values;
        let (id, _) = (self.names.node(&rest.id()?)?, rest.end()?);
        match (id, &self.subject) {
            (Node::Term(id), Node::Term(own)) if id == *own => self.annotation_line("id", values),
            _ => Err(fault("the stanza has another `id:` already. Look for a missing heading")),
        }
    }

    /// A line that relates a class to another, or says what it is made of.
    fn class_line(&mut self, tag: &str, mut values: Values<'_>) -> Result<(), Fault> {
        let first = values.id()?;
        let may_have_two =
            matches!(tag, "relationship" | "intersection_of" | "union_of") && !first.ends_with(',');
        let (second, qualifiers) = (may_have_two.then(|| values.word()).flatten(), values.end()?);
        let qualifier = |name: &str| qualifiers.iter().find(|it| it.0 == name).map(|it| it.1.as_str());
        let (names, mut annotations) = (self.names, self.annotations(qualifiers.clone())?);
        let class = match &second {
            Some(value) if tag == "relationship" && names.relation(&first).is_annotation => {
                self.add_annotation(annotations, names.node(&first)?, names.node(value)?);
                return Ok(());
            }
            Some(filler) => restriction(names, &first, filler, qualifier)?,
            None if tag == "relationship" => return Err(fault("expected a relation and a class")),
            None => names.node(&first)?,
        };
        // Nothing else may tell the target of a relation without a stanza from a datatype.
        let targets = [
            second.as_deref().map(|it| (&*first, it)),
            qualifier("gci_relation").zip(qualifier("gci_filler")),
        ];
        for (_, target) in
            targets.into_iter().flatten().filter(|(relation, _)| names.declares_targets_of(relation))
        {
            self.axioms.push(declaration("Class", names.node(target)?));
        }
        if let Some(index) = ["intersection_of", "union_of"].iter().position(|it| *it == tag) {
            check_unconditional(tag, &qualifiers)?;
            self.definitions[index].0.push(class);
            self.definitions[index].1.append(&mut annotations);
            return Ok(());
        }
        let subject = match (self.subject.clone(), qualifier("gci_relation"), qualifier("gci_filler")) {
            (subject, None, None) => subject,
            (subject, Some(relation), Some(filler)) => {
                Node::call("ObjectIntersectionOf", [subject, restriction(names, relation, filler, |_| None)?])
            }
            _ => return Err(fault("a condition needs both gci_relation and gci_filler")),
        };
        let keyword = match tag {
            "equivalent_to" => "EquivalentClasses",
            "disjoint_from" => "DisjointClasses",
            _ => "SubClassOf",
        };
        self.axioms.push(Node::call(keyword, annotations.into_iter().chain([subject, class])));
        Ok(())
    }

    fn annotation_line(&mut self, tag: &str, mut values: Values<'_>) -> Result<(), Fault> {
        let (names, mut annotations) = (self.names, Vec::new());
        let mut property = names.property(match tag {
            "remark" if self.kind == StanzaKind::Header => "comment",
            "exact_synonym" => "EXACT",
            "narrow_synonym" => "NARROW",
            "broad_synonym" => "BROAD",
            "related_synonym" | "synonym" => "RELATED",
            other => other,
        })?;
        let value = match tag {
            "def" | "expand_expression_to" | "expand_assertion_to" => {
                let text = values.string()?;
                annotations = self.xrefs(values.xrefs()?)?;
                string(text)
            }
            "synonym" | "exact_synonym" | "narrow_synonym" | "broad_synonym" | "related_synonym" => {
                let text = values.string()?;
                let is_scope =
                    |word: &String| ["EXACT", "NARROW", "BROAD", "RELATED"].contains(&word.as_str());
                if let Some(scope) = { values }.word().map(|it| it.to_uppercase()).filter(is_scope) {
                    values.word();
                    property = names.property(&scope)?;
                }
                if let Some(kind) = values.word() {
                    annotations.push(self.annotation("has_synonym_type", names.node(&kind)?)?);
                }
                annotations.extend(self.xrefs(values.xrefs()?)?);
                string(text)
            }
            "xref" => {
                let (id, description) = values.xref()?;
                annotations.extend(description.map(|it| self.annotation("name", string(it))).transpose()?);
                string(id)
            }
            "property_value" | "relationship" => {
                property = names.node(&values.quoted()?.map_or_else(|| values.id(), Ok)?)?;
                property_value(names, &mut values)?
            }
            "subset" | "replaced_by" | "consider" => names.node(&values.id()?)?,
            "alt_id" if self.kind != StanzaKind::Header => string(self.merged_id(values.id()?)?),
            _ if self.kind.has_flag(tag) => Node::term(Literal::from(values.flag()?)),
            _ => string(values.text()),
        };
        annotations.extend(self.annotations(values.end()?)?);
        self.add_annotation(annotations, property, value);
        Ok(())
    }

    /// Says that the term `id` is obsolete, having been merged into this one.
    fn merged_id(&mut self, id: String) -> Result<String, Fault> {
        let old = self.names.node(&id)?;
        self.axioms.push(declaration(self.kind.entity(), old.clone()));
        self.annotate(&old, "is_obsolete", Node::term(Literal::from(true)))?;
        self.annotate(&old, "replaced_by", self.subject.clone())?;
        self.axioms.push(Node::call("AnnotationAssertion", [obo("IAO_0000231"), old, obo("IAO_0000227")]));
        Ok(id)
    }

    /// A subset or a type of synonym.
    fn define_property(&mut self, tag: &str, mut values: Values<'_>) -> Result<(), Fault> {
        let (property, description) = (self.names.node(&values.id()?)?, values.string()?);
        let (parent, described_by) =
            if tag == "subsetdef" { ("SubsetProperty", "comment") } else { ("SynonymTypeProperty", "name") };
        self.axioms.push(declaration("AnnotationProperty", property.clone()));
        let (scope, annotations) = (values.word(), self.annotations(values.end()?)?);
        let properties = [property.clone(), self.names.property(parent)?];
        self.axioms.push(Node::call("SubAnnotationPropertyOf", annotations.into_iter().chain(properties)));
        if let Some(scope) = scope {
            self.annotate(&property, "scope", self.names.property(&scope)?)?;
        }
        self.annotate(&property, described_by, string(description))
    }

    fn add_annotation(&mut self, mut arguments: Vec<Node>, property: Node, value: Node) {
        self.axioms.push(if self.kind == StanzaKind::Header {
            arguments.extend([property, value]);
            Node::call("Annotation", arguments)
        } else {
            arguments.extend([property, self.subject.clone(), value]);
            Node::call("AnnotationAssertion", arguments)
        });
    }

    fn annotate(&mut self, subject: &Node, tag: &str, value: Node) -> Result<(), Fault> {
        self.axioms
            .push(Node::call("AnnotationAssertion", [self.names.property(tag)?, subject.clone(), value]));
        Ok(())
    }

    fn annotation(&self, tag: &str, value: Node) -> Result<Node, Fault> {
        Ok(Node::call("Annotation", [self.names.property(tag)?, value]))
    }

    fn annotations(&self, qualifiers: Qualifiers) -> Result<Vec<Node>, Fault> {
        let others = qualifiers.into_iter().filter(|(name, _)| !LOGICAL_QUALIFIERS.contains(&name.as_str()));
        others.map(|(name, value)| self.annotation(&name, string(value))).collect()
    }

    /// The qualifiers in the list annotate the whole line, as in the OWL API.
    fn xrefs(&self, (xrefs, qualifiers): (Vec<Xref>, Qualifiers)) -> Result<Vec<Node>, Fault> {
        let annotation = |(id, description): Xref| {
            let label = description.map(|it| self.annotation("name", string(it))).transpose()?;
            Ok(Node::call("Annotation", label.into_iter().chain([self.names.property("xref")?, string(id)])))
        };
        xrefs.into_iter().map(annotation).chain(self.annotations(qualifiers)?.into_iter().map(Ok)).collect()
    }
}

/// For a line that cannot have a condition. Without it, the line would say too much.
fn check_unconditional(tag: &str, qualifiers: &[(String, String)]) -> Result<(), Fault> {
    match qualifiers.iter().find(|(name, _)| name == "gci_relation" || name == "gci_filler") {
        Some((name, _)) => Err(fault(format!("this `{tag}:` cannot have a {name}"))),
        None => Ok(()),
    }
}

/// An identifier, or a text and its datatype.
fn property_value(names: &Names, values: &mut Values<'_>) -> Result<Node, Fault> {
    let quoted = values.quoted()?;
    let is_quoted = quoted.is_some();
    let text = quoted.map_or_else(|| values.id(), Ok)?;
    match values.word().map(|datatype| names.node(&datatype)).transpose()? {
        Some(Node::Term(Term::NamedNode(datatype))) => literal(text, None, Some(datatype)),
        _ if is_quoted => Ok(string(text)),
        _ => names.node(&text),
    }
}
