//! Random triples and shapes, over so few terms that they keep meeting.

use fastrand::Rng;

/// Queries that read along paths, in groups, in subqueries and from anywhere. Each `%p` is a predicate, and each `%c` a class.
const QUERIES: [&str; 12] = [
    "$this ?value { $this %p ?value . ?value %p ?other FILTER(?other != $this) }",
    "$this ?value { ?value %p $this FILTER NOT EXISTS { ?value a %c } }",
    "$this ?value { $this %p ?value OPTIONAL { ?value %p ?next . ?next a %c } FILTER(!BOUND(?next)) }",
    "$this { $this %p/%p ?value } GROUP BY $this HAVING(COUNT(DISTINCT ?value) > 1)",
    "$this ?value { { $this %p+ ?value } UNION { ?value %p $this } ?value a %c }",
    "$this { FILTER NOT EXISTS { $this %p ?value . ?value %p ?other } }",
    "$this ?value { $this %p ?value FILTER EXISTS { ?any %p ?same . ?same %p ?any } }",
    "$this ?value { $this ?any ?value . ?value ?any $this }",
    "$this ?value { $this %p ?value { SELECT $this { $this %p ?one . ?one a %c } } }",
    "$this ?value { $this %p ?value { ?other a %c OPTIONAL { ?other %p ?value } } }",
    "$this ?value { $this %p/%p ?value FILTER isIRI(?value) } ORDER BY ?value LIMIT 1",
    "$this ?value { ?value a %c { ?value %p ?other FILTER(?other = $this) } }",
];

pub struct Generator {
    pub random: Rng,
    /// Whether to keep to what pySHACL gets right.
    pub is_for_oracle: bool,
}

impl Generator {
    fn pick(&mut self, words: &str) -> String {
        self.random.choice(Vec::from_iter(words.split(' '))).unwrap().to_owned()
    }

    fn named(&mut self, stem: &str, count: usize) -> String {
        format!("<http://e/{stem}{}>", self.random.usize(..count))
    }

    pub fn node(&mut self) -> String {
        self.named("n", 12)
    }

    pub fn class(&mut self) -> String {
        self.named("C", 4)
    }

    pub fn predicate(&mut self) -> String {
        self.named("p", 3)
    }

    fn literal(&mut self) -> String {
        self.pick(r#"1 2 30 2.5 "a" "abc" "b"@en "cd"@en "b"@de-ch "x"^^xsd:integer "2020-01-01"^^xsd:date"#)
    }

    fn value(&mut self) -> String {
        if self.random.bool() { self.node() } else { self.literal() }
    }

    pub fn triple(&mut self) -> String {
        match self.random.usize(..20) {
            0 => format!("{} rdfs:subClassOf {} .\n", self.class(), self.class()),
            1..6 => format!("{} a {} .\n", self.node(), self.class()),
            6 => format!("{} {} 'b'@en, {} .\n", self.node(), self.predicate(), self.pick("'c'@en 'c'@de")),
            7..9 => format!("{} {} {} .\n", self.node(), self.predicate(), self.literal()),
            9..12 => format!("{} {} {} .\n", self.node(), self.named("number", 2), self.random.usize(..4)),
            _ => format!("{} {} {} .\n", self.node(), self.predicate(), self.node()),
        }
    }

    fn path(&mut self, depth: usize) -> String {
        match if depth == 0 { 9 } else { self.random.usize(..10) } {
            0 => format!("( {} {} )", self.path(depth - 1), self.path(depth - 1)),
            1 => format!("[ sh:alternativePath ( {} {} ) ]", self.path(depth - 1), self.path(depth - 1)),
            // pySHACL follows the steps of an inverted sequence in their written order.
            2 if self.is_for_oracle => format!("[ sh:inversePath {} ]", self.predicate()),
            2 => format!("[ sh:inversePath {} ]", self.path(depth - 1)),
            3 => {
                format!("[ sh:{}Path {} ]", self.pick("zeroOrMore oneOrMore zeroOrOne"), self.path(depth - 1))
            }
            _ => self.predicate(),
        }
    }

    /// A few shapes with targets.
    pub fn shapes(&mut self) -> String {
        let mut lines = Vec::new();
        for _ in 0..self.random.usize(1..4) {
            let has_path = self.random.bool();
            let shape = self.shape(has_path, 2, &mut lines);
            let target = match self.random.usize(..6) {
                0 => format!("Node {}", self.value()),
                1 | 2 => format!("{}Of {}", self.pick("Subjects Objects"), self.predicate()),
                _ => format!("Class {}", self.class()),
            };
            lines.push(format!("{shape} sh:target{target} .\n"));
        }
        lines.concat()
    }

    /// Adds a shape to `lines`, and gives its name.
    fn shape(&mut self, has_path: bool, depth: usize, lines: &mut Vec<String>) -> String {
        let mut parts =
            Vec::from_iter((0..self.random.usize(1..3)).map(|_| self.constraint(has_path, depth, lines)));
        parts.dedup_by(|one, other| one.split(' ').next() == other.split(' ').next());
        if has_path && self.random.usize(..8) == 0 {
            let pair = self.pick("lessThan lessThanOrEquals equals");
            let bound = self.pick("minInclusive minExclusive maxInclusive maxExclusive");
            parts.push(format!("sh:path :number0 ; sh:{pair} :number1 ; sh:{bound} 2"));
        } else if has_path {
            parts.push(format!("sh:path {}", self.path(2)));
        }
        let name = format!(":S{}", lines.len());
        lines.push(format!(
            "{name} a sh:{}Shape ; {} .\n",
            if has_path { "Property" } else { "Node" },
            parts.join(" ; ")
        ));
        name
    }

    fn constraint(&mut self, has_path: bool, depth: usize, lines: &mut Vec<String>) -> String {
        let (count, flag) = (self.random.usize(..3), self.random.bool());
        match self.random.usize(..if depth == 0 { 13 } else { 24 }) {
            0 => format!("sh:datatype {}", self.pick("xsd:integer xsd:string xsd:date rdf:langString")),
            1 => format!("sh:nodeKind sh:{}", self.pick("IRI Literal BlankNodeOrIRI")),
            2 => format!("sh:{}Length {}", self.pick("min max"), self.pick("1 2 11")),
            3 => format!("sh:pattern {} ; sh:flags 'i'", self.pick("'^A' '[0-2]$' 'b.'")),
            4 => format!("sh:languageIn ( {} 'fr' )", self.pick("'en' 'de'")),
            5 => format!("sh:in ( {} {} {} )", self.value(), self.value(), self.value()),
            6 => format!("sh:hasValue {}", self.value()),
            7 => format!("sh:{} {}", self.pick("equals disjoint"), self.predicate()),
            8 | 9 if has_path => format!("sh:{}Count {count}", self.pick("min max")),
            10 if has_path => "sh:uniqueLang true".to_owned(),
            11 => format!("sh:sparql [ sh:select 'SELECT {}' ]", self.query()),
            13 | 14 => format!("sh:node {}", self.shape(false, depth - 1, lines)),
            15 => format!("sh:not {}", self.shape(flag, depth - 1, lines)),
            16 | 17 => {
                let members = [flag, true].map(|has_path| self.shape(has_path, depth - 1, lines));
                format!("sh:{} ( {} )", self.pick("and or xone"), members.join(" "))
            }
            18..21 => format!("sh:property {}", self.shape(true, depth - 1, lines)),
            21 => format!("sh:closed true ; sh:ignoredProperties ( rdf:type :number0 {} )", self.predicate()),
            22 | 23 if has_path => {
                let (shape, end) = (self.shape(false, depth - 1, lines), self.pick("Min Max"));
                format!(
                    "sh:qualifiedValueShape {shape} ; sh:qualified{end}Count {count} ; sh:qualifiedValueShapesDisjoint {flag}"
                )
            }
            _ => format!("sh:class {}", self.class()),
        }
    }

    pub fn query(&mut self) -> String {
        let mut query = QUERIES[self.random.usize(..QUERIES.len())].to_owned();
        while query.contains('%') {
            query = query.replacen("%p", &self.predicate(), 1).replacen("%c", &self.class(), 1);
        }
        query
    }
}
