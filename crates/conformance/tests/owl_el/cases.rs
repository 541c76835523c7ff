//! Ontologies whose answers were worked out by hand.

/// (ontology, the subclass pairs, edges and contradictions of its closure), for what the random ontologies do not have.
#[rustfmt::skip]
pub const ENTAILED: &[(&str, &str)] = &[
    // An asserted edge is not read as an axiom.
    (":A :p :B . :B rdfs:subClassOf :C . :p a owl:TransitiveProperty ; rdfs:domain :D", "A p B, B subClassOf C"),
    // Nor is an edge read as a fact, though its ends name individuals too. The same triple is one if it is asserted.
    (":A a owl:Thing ; rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :B ] . :B a owl:Thing . :p rdfs:domain :D . \
        :C rdfs:subClassOf [ owl:onProperty :q ; owl:hasValue :A ]", "A p B, A subClassOf D"),
    (":A a owl:Thing ; rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :B ] . :B a owl:Thing . :p rdfs:domain :D . \
        :C rdfs:subClassOf [ owl:onProperty :q ; owl:hasValue :A ] . :A :p :B", "A p B, A subClassOf D, C q D"),
    // Only the declaration makes :A a class.
    (":A a owl:Class . :x a :A . owl:Thing rdfs:subClassOf :B", "A subClassOf B, Thing subClassOf B"),
    (":A owl:intersectionOf (:B :C) . :D rdfs:subClassOf :B, :C",
        "A subClassOf B, A subClassOf C, D subClassOf A, D subClassOf B, D subClassOf C"),
    (":A owl:intersectionOf (:B :C), (:D :E) . :F rdfs:subClassOf :B, :E",
        "A subClassOf B, A subClassOf C, A subClassOf D, A subClassOf E, F subClassOf B, F subClassOf E"),
    (":A owl:intersectionOf (:B)", "A subClassOf B, B subClassOf A"),
    (":A owl:unionOf (:B :C)", "B subClassOf A, C subClassOf A"),
    (":A owl:complementOf :B . :C rdfs:subClassOf :A, :B", "C subClassOf A, C subClassOf B, C subClassOf Nothing, C violates el-unsatisfiable"),
    (":A owl:onProperty :p ; owl:someValuesFrom :B . :p rdfs:subPropertyOf owl:topObjectProperty", "A p B"),
    (":A owl:disjointUnionOf (:B :C) . :D rdfs:subClassOf :B, :C",
        "B subClassOf A, C subClassOf A, D subClassOf A, D subClassOf B, D subClassOf C, D subClassOf Nothing, D violates el-unsatisfiable"),
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue :x ] . :x a :C, owl:NamedIndividual . :C a owl:Class . \
        :B owl:equivalentClass [ owl:onProperty :q ; owl:hasValue :x ] . :p rdfs:subPropertyOf :q ; rdfs:range :D . \
        :E owl:equivalentClass [ owl:onProperty :q ; owl:hasValue :y ]",
        "A p C, A p D, A q C, A q D, A subClassOf B, B q C"),
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue :x ] . :x a :C . :C a owl:Class . :p rdfs:range :D . \
        [ owl:onProperty :p ; owl:someValuesFrom [ owl:intersectionOf (:C :D) ] ] rdfs:subClassOf :B",
        "A p C, A p D, A subClassOf B"),
    (":A a owl:Class . :p a owl:ReflexiveProperty", "A p A"),
    (":A owl:equivalentClass [ a owl:Class ; owl:unionOf (:B :C) ]", "B subClassOf A, C subClassOf A"),
    // A datatype is not below owl:Thing, nor is it shown as a subclass.
    (":Age a rdfs:Datatype ; owl:equivalentClass xsd:int . owl:Thing rdfs:subClassOf :B",
        "Thing subClassOf B"),
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom xsd:int ] . owl:Thing rdfs:subClassOf :B",
        "A p int, A subClassOf B, Thing subClassOf B"),
    // Nothing needs to be declared.
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :B ] . \
        :C owl:equivalentClass [ owl:onProperty :p ; owl:someValuesFrom owl:Thing ]", "A p B, A subClassOf C"),
    (":A owl:equivalentClass :B . :B rdfs:subClassOf :C", "A subClassOf B, A subClassOf C, B subClassOf A, B subClassOf C"),
    (":A rdfs:subClassOf :B . owl:Thing rdfs:subClassOf :C", "A subClassOf B, A subClassOf C, B subClassOf C, Thing subClassOf C"),
    (":A owl:equivalentClass [ owl:unionOf (:B :C) ] . :B rdfs:subClassOf :D", "B subClassOf A, B subClassOf D, C subClassOf A"),
    (":A owl:equivalentClass [ owl:onProperty :p ; owl:hasSelf true ] . :p rdfs:domain :B", "A p A, A p B, A subClassOf B"),
    (":A owl:complementOf :B . owl:Thing rdfs:subClassOf :C", "A subClassOf C, B subClassOf C, Thing subClassOf C"),
    (":p a owl:ObjectProperty ; rdfs:range :A . :B owl:onProperty :q ; owl:allValuesFrom :A . :q a owl:ObjectProperty . \
        [ owl:onProperty :q ; owl:someValuesFrom :D ] rdfs:subClassOf :B . owl:Thing rdfs:subClassOf :C",
        "A subClassOf C, B subClassOf C, D subClassOf C, Thing subClassOf C"),
    (":p rdfs:subPropertyOf owl:bottomObjectProperty . :A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :B ]",
        "A p B, A subClassOf Nothing, A violates el-unsatisfiable"),
    ("owl:Thing rdfs:subClassOf owl:Nothing", "Thing subClassOf Nothing, Thing violates el-inconsistent"),
    // Each of these shows a term to be an individual.
    (":x a owl:Nothing", "x violates el-inconsistent"),
    (":p a owl:ObjectProperty ; rdfs:range owl:Nothing . :x a owl:Thing ; :p :y . :y a :A . :A a owl:Class", "x p y, y violates el-inconsistent"),
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue :x ] . :x :p :y . :p a owl:TransitiveProperty . \
        :B owl:equivalentClass [ owl:onProperty :p ; owl:hasValue :y ]", "A p B, A subClassOf B, x p y"),
    // Each of these shows a property to be no annotation.
    (":x a owl:Thing ; :p 1 . :p a owl:DatatypeProperty ; rdfs:domain owl:Nothing", "x violates el-inconsistent"),
    (":x a owl:Thing ; :p 1 . :p rdfs:subPropertyOf :q . [ owl:onProperty :q ; owl:hasValue 1 ] rdfs:subClassOf owl:Nothing",
        "x violates el-inconsistent"),
    (":x a owl:Thing ; :p :x . :q owl:propertyChainAxiom (:p :p) ; rdfs:domain owl:Nothing", "x p x, x violates el-inconsistent"),
    (":x a owl:Thing ; :p 1 . :p rdfs:domain owl:Nothing", ""),
    // A class is no individual, though owl:Class be used as a class.
    (":note rdfs:domain owl:Class . :A a owl:Class ; rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :A ] . \
        :p rdfs:domain [ owl:complementOf owl:Class ]", "A p A"),
    // A union or a complement is the same wherever it is written, in any order. Nothing else follows from it.
    (":A owl:equivalentClass [ owl:onProperty :p ; owl:someValuesFrom [ owl:unionOf (:B :C :E) ] ] . \
        :D rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom [ owl:unionOf (:C :E :B) ] ] . \
        :F rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom [ owl:unionOf (:D :B :C :E) ] ]", "D subClassOf A"),
    (":A owl:equivalentClass [ owl:intersectionOf (:B [ owl:complementOf :C ]) ] . :D rdfs:subClassOf :B, [ owl:complementOf :C ] . \
        :E rdfs:subClassOf :B, [ owl:complementOf :F ]", "A subClassOf B, D subClassOf A, D subClassOf B, E subClassOf B"),
    ("[ owl:complementOf [ owl:onProperty :p ; owl:someValuesFrom [ owl:intersectionOf (:B :C) ] ] ] rdfs:subClassOf :A . \
        :D rdfs:subClassOf [ owl:complementOf [ owl:onProperty :p ; owl:someValuesFrom [ owl:intersectionOf (:C :B) ] ] ] . \
        :E rdfs:subClassOf [ owl:complementOf [ owl:onProperty :q ; owl:someValuesFrom [ owl:intersectionOf (:C :B) ] ] ] . \
        :F rdfs:subClassOf [ owl:complementOf [ owl:onProperty :p ; owl:someValuesFrom [ owl:intersectionOf (:C :B :F) ] ] ]",
        "D subClassOf A"),
    ("[ owl:unionOf ([ owl:onProperty :p ; owl:hasValue :x ] [ owl:onProperty :q ; owl:hasSelf true ]) ] rdfs:subClassOf :A . \
        :B rdfs:subClassOf [ owl:unionOf ([ owl:onProperty :p ; owl:hasValue :x ] [ owl:onProperty :q ; owl:hasSelf true ]) ] . \
        :C rdfs:subClassOf [ owl:unionOf ([ owl:onProperty :p ; owl:hasValue :y ] [ owl:onProperty :q ; owl:hasSelf true ]) ] . \
        :D rdfs:subClassOf [ owl:unionOf ([ owl:onProperty :p ; owl:hasValue :x ] [ owl:onProperty :p ; owl:hasSelf true ]) ]",
        "B subClassOf A"),
    // A range applies to what a chain reaches, and not to that filler elsewhere.
    (":r owl:propertyChainAxiom (:p :q) ; rdfs:subPropertyOf :s . :s rdfs:range :C . :E rdfs:subClassOf [ owl:onProperty :q ; owl:someValuesFrom :B ] . \
        :A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :E ] . \
        [ owl:onProperty :r ; owl:someValuesFrom [ owl:intersectionOf (:B :C) ] ] rdfs:subClassOf :D . \
        [ owl:onProperty :q ; owl:someValuesFrom :C ] rdfs:subClassOf :F",
        "A p E, A r B, A r C, A s B, A s C, A subClassOf D, E q B"),
    (":p owl:propertyChainAxiom (:p :q) ; rdfs:range :C . :B rdfs:subClassOf [ owl:onProperty :q ; owl:someValuesFrom :B ] . \
        :A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :B ]", "A p B, A p C, B q B"),
    (":r owl:propertyChainAxiom (:p :q) ; rdfs:range :C . \
        :A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom [ owl:onProperty :q ; owl:someValuesFrom [ owl:intersectionOf (:B) ] ] ]",
        "A r B, A r C"),
    // Each new successor has a chain of its own.
    (":r owl:propertyChainAxiom (:p :p) ; rdfs:range :C . :p a owl:ReflexiveProperty . :A a owl:Class . :C a owl:Class",
        "A p A, A r A, A r C, C p C, C r C"),
    (":r owl:propertyChainAxiom (:p :q) ; rdfs:range :C . :B owl:disjointWith :C . \
        :x a owl:Thing ; :p :y . :y a [ owl:onProperty :q ; owl:someValuesFrom :B ]", "x p y, x violates el-inconsistent"),
    // A value or a datatype may clash with a range, also one that is inherited, defined or an intersection.
    (":p rdfs:subPropertyOf :q . :q rdfs:range [ owl:intersectionOf (:Dose xsd:decimal) ] . :Dose owl:equivalentClass xsd:integer . \
        :A rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue 1.5 ] . :x a owl:Thing ; :p 'high' . :y a owl:Thing ; :p 1.0 . :q a owl:DatatypeProperty",
        "A p Dose, A p decimal, A p integer, A q Dose, A q decimal, A q integer, A subClassOf Nothing, A violates el-unsatisfiable, x violates el-inconsistent"),
    (":p rdfs:range xsd:int . :A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom xsd:token ] . \
        :B rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom xsd:decimal ]",
        "A p int, A p token, A subClassOf Nothing, A violates el-unsatisfiable, B p decimal, B p int"),
    (":p a owl:DatatypeProperty ; rdfs:range [ owl:intersectionOf (xsd:long xsd:positiveInteger) ] . :x a owl:Thing ; :p 0",
        "x violates el-inconsistent"),
    (":p a owl:DatatypeProperty ; rdfs:range xsd:long . :q rdfs:subPropertyOf :p . :x a owl:Thing ; :q 'a'", "x violates el-inconsistent"),
    // So may two that a functional property is to have.
    (":p a owl:FunctionalProperty . :A rdfs:subClassOf _:one, [ owl:onProperty :p ; owl:hasValue 2 ] . _:one owl:onProperty :p ; owl:hasValue 1 . \
        :B rdfs:subClassOf _:one, [ owl:onProperty :p ; owl:hasValue 1.0 ] . :x a _:one ; :p 2 . :y a _:one ; :p 01",
        "A subClassOf Nothing, A violates el-unsatisfiable, x violates el-inconsistent"),
    (":p a owl:FunctionalProperty . :A rdfs:subClassOf _:text, [ owl:onProperty :p ; owl:hasValue 2 ] . \
        _:text owl:onProperty :p ; owl:someValuesFrom xsd:string . :x a _:text ; :p 2 . :y a _:text ; :p 'a'",
        "A p string, A subClassOf Nothing, A violates el-unsatisfiable, x violates el-inconsistent"),
    (":p a owl:FunctionalProperty . :A rdfs:subClassOf _:below, _:above . :x a _:below, _:above . \
        _:below owl:onProperty :p ; owl:someValuesFrom xsd:negativeInteger . _:above owl:onProperty :p ; owl:someValuesFrom xsd:unsignedInt",
        "A p negativeInteger, A p unsignedInt, A subClassOf Nothing, A violates el-unsatisfiable, x violates el-inconsistent"),
    // A value or a narrower datatype meets a data restriction on the left.
    ("[ owl:onProperty :p ; owl:someValuesFrom xsd:integer ] rdfs:subClassOf :C . :A rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue 1 ] . \
        :B rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom xsd:byte ] . :D rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue 1.5 ] . \
        :x a [ owl:complementOf :C ] ; :p 1", "A subClassOf C, B p byte, B p integer, B subClassOf C, x violates el-inconsistent"),
    ("[ owl:onProperty :p ; owl:someValuesFrom [ owl:intersectionOf (xsd:long xsd:nonNegativeInteger) ] ] rdfs:subClassOf :C . \
        :A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom xsd:unsignedInt ]",
        "A p long, A p nonNegativeInteger, A p unsignedInt, A subClassOf C"),
    ("[ owl:onProperty :p ; owl:someValuesFrom :Count ] rdfs:subClassOf :C . :Count owl:equivalentClass xsd:integer . \
        :A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom xsd:int ]", "A p Count, A p int, A p integer, A subClassOf C"),
    ("[ owl:onProperty :p ; owl:someValuesFrom rdfs:Literal ] rdfs:subClassOf :C . :A rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue 1 ]",
        "A subClassOf C"),
    // The part of an axiom that is beyond OWL 2 EL is left out, and the rest is used.
    (":A owl:equivalentClass [ owl:intersectionOf (:B [ owl:onProperty :p ; owl:allValuesFrom :C ]) ]", "A subClassOf B"),
];

/// (ontology, what is listed as ignored)
#[rustfmt::skip]
pub const IGNORED: &[(&str, &str)] = &[
    (":A rdfs:subClassOf [ owl:unionOf (:B :C) ] . [ owl:unionOf (:B :C) ] rdfs:subClassOf :D", "1 owl:unionOf as a superclass"),
    (":A owl:disjointUnionOf (:B :C)", "1 owl:unionOf as a superclass"),
    (":A rdfs:subClassOf [ owl:complementOf :B ] . [ owl:complementOf :C ] rdfs:subClassOf :D", "1 owl:complementOf as a subclass"),
    (":A owl:equivalentClass [ owl:onProperty :p ; owl:hasValue 1 ], [ owl:onProperty :p ; owl:someValuesFrom xsd:int ]", "1 data values in a subclass"),
    (":A rdfs:subClassOf [ owl:onProperty owl:topObjectProperty ; owl:someValuesFrom :B ] . :p owl:propertyChainAxiom (:q owl:topObjectProperty) . \
        owl:topObjectProperty a owl:ObjectProperty ; rdfs:domain :C ; rdfs:range :D ; rdfs:subPropertyOf :r . \
        :p rdfs:subPropertyOf owl:topObjectProperty", "5 owl:topObjectProperty"),
    (":p a owl:ObjectProperty . :x a owl:NamedIndividual ; :p :y ; :note :z . :u :p :x", "2 an undeclared individual"),
    (":A owl:equivalentClass :B . :C owl:equivalentClass :D . :D a owl:Class . :Age a rdfs:Datatype ; owl:equivalentClass xsd:int",
        "1 an undeclared class"),
    (":r owl:propertyChainAxiom (:q :p), (:p :q), (:p :p :s) ; rdfs:range :C . :q rdfs:range :C . :s rdfs:range :B . :B rdfs:subClassOf :C . \
        :t owl:propertyChainAxiom (:p :u) ; rdfs:range _:d . :u rdfs:range _:d", "1 a range in the steps of a chain"),
    (":x a owl:Nothing ; owl:sameAs :y . :A owl:oneOf (:x), (:y)", "2 owl:oneOf, 1 owl:sameAs"),
];

/// (ontology, the roots among its unsatisfiable classes)
#[rustfmt::skip]
pub const ROOTS: &[(&str, &str)] = &[
    (":C rdfs:subClassOf :B . :B rdfs:subClassOf :X, :Y . :X owl:disjointWith :Y . :A rdfs:subClassOf :C . :D rdfs:subClassOf owl:Nothing", "B D"),
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :B ] . :B rdfs:subClassOf owl:Nothing", "B"),
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom [ owl:intersectionOf (:B :C) ] ] . :B rdfs:subClassOf owl:Nothing", "B"),
    // The filler is sound, but not within the range.
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :B ] . :p rdfs:range :C . :B owl:disjointWith :C . :D rdfs:subClassOf :A", "A"),
    (":A owl:equivalentClass :B . :B rdfs:subClassOf owl:Nothing . :C rdfs:subClassOf :A", "A B"),
];
