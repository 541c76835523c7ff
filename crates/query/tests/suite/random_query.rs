//! Draws graphs and queries from so few terms that most patterns match and most variables meet.

use fastrand::Rng;

const NODES: [&str; 6] = [":a", ":a1", ":b", ":c", ":d", ":e"];
const PREDICATES: [&str; 4] = [":p", ":q", ":r", "owl:sameAs"];
const LITERALS: [&str; 4] = ["1", "2", "2.5", "\"x\""];
const VARIABLES: [&str; 4] = ["?w", "?x", "?y", "?z"];

/// Puts every node in the graph: `spareval` finds no empty path from a constant that is not, though SPARQL does.
pub const ANCHORS: &str = ":a :next :a1 . :b :next :c . :d :next :e .";

/// Two of them are also nodes, which may be equal to others.
pub const GRAPHS: [&str; 3] = [":a", ":b", ":g"];

/// How to write `GRAPH`.
#[derive(Clone, Copy, PartialEq)]
pub enum Graphs {
    Never,
    Plainly,
    /// As the union over all graphs that the standard defines it to be. `spareval` lets the variable leak inside.
    OneByOne,
}

pub struct Draw(pub Rng, pub Graphs);

impl Draw {
    fn one_of(&mut self, choices: &[&str]) -> String {
        choices[self.0.usize(..choices.len())].to_owned()
    }

    fn several(&mut self, most: usize, mut draw: impl FnMut(&mut Self) -> String) -> String {
        (0..self.0.usize(1..=most)).map(|_| draw(self)).collect::<Vec<_>>().join(" ")
    }

    /// Turtle in which nodes, predicates and blank nodes may all be equal to one another.
    pub fn triples(&mut self) -> String {
        let resource = |draw: &mut Self| match draw.0.u8(..12) {
            0 => draw.one_of(&["_:m", "_:n"]),
            1 => draw.one_of(&PREDICATES[..3]),
            _ => draw.one_of(&NODES),
        };
        let facts = self.several(10, |draw| {
            let object = if draw.0.u8(..4) == 0 { draw.one_of(&LITERALS) } else { resource(draw) };
            format!("{} {} {object} .", resource(draw), draw.one_of(&PREDICATES[..3]))
        });
        let link = match self.0.u8(..12) {
            0 => format!(":p owl:sameAs {} .", self.one_of(&[":q", "_:m"])),
            1 => ":same owl:sameAs owl:sameAs .".to_owned(),
            2 | 3 => String::new(),
            _ => format!("{} owl:sameAs {} .", resource(self), resource(self)),
        };
        facts + &link
    }

    /// A query that has only one right answer, as a bag of lines.
    pub fn query(&mut self) -> String {
        match self.0.u8(..10) {
            0 => format!("ASK {}", self.group(2)),
            1 => format!("CONSTRUCT {{ {} }} {}", self.triple(), self.group(2)),
            _ => self.select(2),
        }
    }

    /// Texts in languages, and those languages' tags as strings.
    pub fn labels(&mut self) -> String {
        self.several(16, |draw| {
            let object = draw.one_of(&["'a'@de", "'b'@de", "'a'@en-GB", "'de'", "'en-gb'", "''"]);
            format!("{} {} {object} .", draw.one_of(&NODES), draw.one_of(&PREDICATES[..3]))
        })
    }

    /// A [query](Self::query) in which a tag is joined, in each way that patterns can be.
    pub fn query_of_tags(&mut self) -> String {
        let mut variables = VARIABLES;
        self.0.shuffle(&mut variables);
        let [thing, tag, ..] = variables;
        let value =
            self.one_of(&["LANG(?l)", "LANG(?l)", "COALESCE(LANG(?l), 'de')", "SUBSTR(LANG(?l), 1, 2)"]);
        let tagged = format!("{{ {thing} {} ?l BIND({value} AS {tag}) }}", self.one_of(&PREDICATES[..3]));
        let (triple, rest) =
            (format!("{} {} {tag} .", self.node(), self.one_of(&PREDICATES[..3])), self.element(1));
        let mut sides = [tagged, format!("{{ {triple} {rest} }}")];
        self.0.shuffle(&mut sides);
        let word = self.one_of(&["", "OPTIONAL", "MINUS", "UNION"]);
        let body = format!("{{ {} {word} {} {} }}", sides[0], sides[1], self.element(1));
        match self.0.u8(..3) {
            0 => format!("SELECT DISTINCT {tag} {body}"),
            1 => format!("SELECT {tag} (COUNT(*) AS ?n) {body} GROUP BY {tag}"),
            _ => format!("SELECT ?w ?x ?y ?z {body}"),
        }
    }

    /// One of the questions about a whole graph, which are answered without reading the matches.
    pub fn count(&mut self) -> String {
        let predicate = self.one_of(&["?p", "?p", "?p", ":p", ":q", "owl:sameAs", "?s"]);
        let filter = self.one_of(&["", "", "", "FILTER isIRI(?o)", "FILTER(?p != :q)"]);
        let (body, keys) =
            (format!("{{ ?s {predicate} ?o {filter} }}"), self.one_of(&["?p", "?s", "?o", "?p ?o"]));
        match self.0.u8(..6) {
            0 | 1 => format!("SELECT (COUNT(*) AS ?n) {body}"),
            2 => format!("SELECT DISTINCT {keys} {body}"),
            3 => format!("SELECT {keys} {body}"),
            _ => format!("SELECT {keys} (COUNT(*) AS ?n) {body} GROUP BY {keys}"),
        }
    }

    fn select(&mut self, depth: u8) -> String {
        let mut variables = VARIABLES;
        self.0.shuffle(&mut variables);
        let ([key, other, output, _], body) = (variables, self.group(depth));
        let aggregates =
            ["COUNT(*)", "COUNT(#)", "COUNT(DISTINCT #)", "SUM(#)", "SUM(DISTINCT #)", "COUNT(DISTINCT *)"];
        // `spareval` takes the hidden middle of a sequence path for part of the solution.
        let usable = aggregates.len() - usize::from(body.contains('/'));
        let aggregate = self.one_of(&aggregates[..usable]).replace('#', other);
        let count = format!("?n{depth}{}", self.0.u16(..));
        match self.0.u8(..9) {
            0 => format!("SELECT DISTINCT {key} {other} {body}"),
            1 | 2 => format!("SELECT {key} {other} {body}"),
            3 => format!("SELECT ({aggregate} AS {count}) {body}"),
            4 => format!("SELECT {key} ({aggregate} AS {count}) {body} GROUP BY {key}"),
            5 => format!(
                "SELECT {key} (COUNT(DISTINCT {output}) AS {count}d) ({aggregate} AS {count}) {body} GROUP BY {key}"
            ),
            6 => {
                format!("SELECT {key} {{ {body} FILTER isIRI({key}) }} ORDER BY DESC({key}) LIMIT 3 OFFSET 1")
            }
            _ => format!("SELECT ?w ?x ?y ?z {body}"),
        }
    }

    pub fn group(&mut self, depth: u8) -> String {
        format!("{{ {} }}", self.several(if depth == 2 { 4 } else { 3 }, |draw| draw.element(depth)))
    }

    fn element(&mut self, depth: u8) -> String {
        let (inner, variable) = (depth.saturating_sub(1), self.one_of(&VARIABLES));
        if self.1 != Graphs::Never && depth > 0 && self.0.u8(..3) == 0 {
            let (constant, inside) = (self.one_of(&GRAPHS), self.group(inner));
            let one = |graph| format!("{{ {{ GRAPH {graph} {inside} }} VALUES {variable} {{ {graph} }} }}");
            return match (self.0.u8(..3), self.1) {
                (0, _) => format!("GRAPH {constant} {inside}"),
                (_, Graphs::OneByOne) => format!("{{ {} }}", GRAPHS.map(one).join(" UNION ")),
                _ => format!("GRAPH {variable} {inside}"),
            };
        }
        match self.0.u8(..if depth == 0 { 11 } else { 20 }) {
            0..=6 => self.triple(),
            7 => format!("{} {} {} .", self.node(), self.path(2), self.node()),
            8 => format!("FILTER({})", self.test()),
            9 => format!(
                "VALUES {variable} {{ {} }}",
                self.several(3, |draw| draw.one_of(&[":a", ":b", ":c", ":p", "1", "UNDEF", ":none"]))
            ),
            10 => format!(
                "{{ {} BIND({} AS {variable}) }}",
                self.triple().replace(&variable, "?v"),
                self.one_of(&[":a", "?w", "?x + 1"])
            ),
            11..=13 => format!("OPTIONAL {}", self.group(inner)),
            14 => format!("MINUS {}", self.group(inner)),
            15 if self.0.bool() => {
                let [first, one, other] =
                    [(); 3].map(|()| format!("{variable} {} {}", self.one_of(&PREDICATES), self.node()));
                let word = self.one_of(&["", "OPTIONAL", "MINUS"]);
                format!("{first} {word} {{ {{ {one} }} UNION {{ {other} }} }}")
            }
            15 => format!("{} UNION {}", self.group(inner), self.group(inner)),
            16 => self.group(inner),
            17 => format!("{{ {} }}", self.select(inner)),
            // What substitution means for other kinds of pattern is not settled.
            _ => format!(
                "FILTER {} EXISTS {{ {} {} }}",
                self.one_of(&["", "NOT"]),
                self.several(2, Self::triple),
                if self.0.bool() { format!("FILTER({})", self.test()) } else { String::new() }
            ),
        }
    }

    fn node(&mut self) -> String {
        if self.0.u8(..5) == 0 { self.one_of(&NODES) } else { self.one_of(&VARIABLES) }
    }

    fn triple(&mut self) -> String {
        let predicate = if self.0.u8(..6) == 0 { self.one_of(&VARIABLES) } else { self.one_of(&PREDICATES) };
        format!("{} {predicate} {} .", self.node(), self.node())
    }

    fn path(&mut self, depth: u8) -> String {
        match if depth == 0 { 0 } else { self.0.u8(..8) } {
            0 | 1 => self.one_of(&PREDICATES),
            2 => format!("^({})", self.path(depth - 1)),
            3 => format!("({}/{})", self.path(depth - 1), self.path(depth - 1)),
            4 => format!("({}|!{})+", self.path(depth - 1), self.one_of(&PREDICATES)),
            _ => format!("({}){}", self.path(depth - 1), self.one_of(&["*", "+", "?"])),
        }
    }

    fn test(&mut self) -> String {
        let (one, other) = (self.one_of(&VARIABLES), self.node());
        let tests = [
            "# = @",
            "# != @",
            "BOUND(#)",
            "!BOUND(#)",
            "isIRI(#)",
            "isBlank(#)",
            "!isLiteral(#)",
            "# IN (:a, :c)",
            "# = 'x' || :b = # || # = @",
            "# IN ('x', :none, 1.0)",
            "# > 1",
            "# >= 1 && 2.5 > #",
            "# = 2.0",
            "# >= @ && # < @ + 1",
            "# = @ + 1",
            "sameTerm(#, @)",
            "true",
            "isIRI(#) && STRENDS(STR(#), \"a\")",
        ];
        self.one_of(&tests).replace('#', &one).replace('@', &other)
    }
}
