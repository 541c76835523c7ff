//! Why rules were not accepted. All of it is bad input: a retry will not help.

/// A rule file that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum RuleError {
    /// The argument names neither a built-in set nor a readable file.
    #[error("{name}: {cause}; give {} or the path of an .n3 or .srl file", crate::RuleFile::BUILT_IN_SETS.join(", "))]
    Unreadable {
        /// What the user asked for.
        name: String,
        /// Why it could not be read.
        cause: std::io::Error,
    },
    /// A statement of a Notation3 file is not accepted, and so neither is the file.
    #[error("{file}:{line}: {cause}")]
    N3 {
        /// The file's name.
        file: String,
        /// Counted from 1.
        line: u64,
        /// What is wrong there.
        cause: N3Error,
    },
    /// A SPARQL-RL file has an error.
    #[error("{place}: {cause}\n{excerpt}")]
    Srl {
        /// The file's name, the line and the column.
        place: String,
        /// What is wrong there.
        cause: SrlError,
        /// That line, and under it a caret.
        excerpt: String,
    },
    /// A rule negates or aggregates something that depends on its own conclusions. Lists the steps of that cycle.
    #[error(
        "the rules cannot be stratified, because of this cycle:\n  {}\nconclude another predicate, or write GROUND \
         after NOT or WHERE to read only what was there before these rules",
        .0.join("\n  ")
    )]
    NotStratified(Vec<String>),
    /// Reading the files takes too much time or memory.
    #[error("reading the rules {0}")]
    TooCostly(#[from] tessera_sandbox::Ended),
    /// This rule tells terms apart, and others make terms equal.
    #[error(
        "{0}: tessera:IRI, tessera:BlankNode, tessera:notSameTerm and tessera:asserted would tell equal terms apart; \
         use them only without the rules of equality"
    )]
    TellsEqualTermsApart(String),
    /// This file has no rule, as after a failed download, or when data is given in the place of rules.
    #[error(
        "{0}: this file has no rule. To reason with no rules, give the built-in set `none`. Load plain triples as data, \
         or write `{{}} => {{ ... }} .` around those that are to be in every closure"
    )]
    NoRules(String),
    /// A rule can never fire.
    #[error("{rule}: this rule could never fire, as {why}")]
    Idle {
        /// The rule's name.
        rule: String,
        /// What it waits for in vain.
        why: String,
    },
    /// A rule reads edges of `owl-el`, which derives none in this company.
    #[error(
        "{rule}: this rule reads {predicate} between two classes, but owl-el derives no such edges together with \
         {beside}; leave out {beside}, or first write the edges to a file with `tessera reason --rules owl-el`. If your data \
         has such triples, say so among the rules, with the fact `{predicate} a <http://www.w3.org/1999/02/22-rdf-syntax-ns#Property>`"
    )]
    NeedsEdges {
        /// The rule's name.
        rule: String,
        /// That of the edges.
        predicate: String,
        /// A built-in set.
        beside: String,
    },
}

/// What is wrong with a statement of a Notation3 file, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum N3Error {
    #[error("{0}; a rule looks like `{{ ?a :p ?b . ?b :q ?c }} => {{ ?a :r ?c }} .`")]
    Syntax(String),
    #[error("the rule is unsafe: nothing gives {0} a value; use it in a triple pattern of the body")]
    Unsafe(String),
    #[error(
        "a blank node or list in a head or a fact would invent a term; use an IRI or a variable, or an .srl file"
    )]
    InventsTerm,
    #[error("{0} negates, and Notation3 rules can only add facts; write NOT in an .srl file instead")]
    Negation(String),
    #[error(
        "the built-in {0} is not supported; a body may use math:greaterThan, lessThan, notGreaterThan, \
         notLessThan, equalTo and notEqualTo, string:contains, startsWith, endsWith and matches, \
         log:notEqualTo, tessera:notSameTerm, differentValue, inDatatype and notInDatatype, \
         and `?x a tessera:Resource`, IRI or BlankNode"
    )]
    BuiltIn(String),
    #[error("there is no built-in <{0}>; did you mean <{1}>?")]
    Misspelt(String, &'static str),
    #[error("{0} is not the name of a known datatype; write one in quotes, such as \"xsd:int\"")]
    UnknownDatatype(String),
    #[error("{0} is a test; put it in the body, and apply it to variables")]
    MisplacedTest(String),
    #[error("the regular expression of string:matches cannot be used: {0}")]
    BadPattern(String),
    #[error(
        "log:notEqualTo would tell equal terms apart here; use it only between two variables of a rule \
         whose whole head is owl:sameAs between those two; math:notEqualTo compares literals"
    )]
    MisplacedDifferent,
    #[error("a helper relation is a predicate: write `?u helper:name ?v` or `?u (helper:name ?a ?b) ?v`")]
    MisplacedHelper,
    #[error("write `?s (tessera:asserted ?p) ?o`, and only in a body")]
    MisplacedAsserted,
    #[error("{0}")]
    BadLiteral(String),
    #[error("backward rules are not supported; write `{{ body }} => {{ head }}`")]
    Backward,
    #[error("a formula in braces may only stand on either side of a top-level `=>`; remove or unnest it")]
    MisplacedFormula,
    #[error("`=>` needs triples in braces on its right and braces on its left; `false` is not supported")]
    NotAnImplication,
    #[error("a {0} may have {1} triples; split the rule")]
    TooLong(&'static str, usize),
}

/// What is wrong at a place in a SPARQL-RL file, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SrlError {
    #[error("expected {wanted}, but found {found}")]
    Expected { wanted: String, found: String },
    #[error("the expression is not valid here; check its operators, and the number of arguments")]
    Expression,
    #[error("the prefix {0}: is not declared; add `PREFIX {0}: <…>`")]
    UnknownPrefix(String),
    #[error("the {0} cannot be used: {1}")]
    Invalid(&'static str, String),
    #[error(
        "nothing gives {0} a value before it is needed; use it in a triple pattern, or SET it, earlier in the body"
    )]
    Unbound(String),
    #[error("{0} already has a value; name a new variable, and compare the two in a FILTER")]
    AssignedTwice(String),
    #[error(
        "{0} is used on both sides of the braces of a NOT or GROUP that does not share it; rename one, bind it before \
         the NOT, or put it after GROUP BY"
    )]
    Reused(String),
    #[error("{0} may be used only among triple patterns that follow each other; write a variable instead")]
    ReusedLabel(String),
    #[error("SPARQL-RL has no built-in {0}, so it would match nothing; write a FILTER, a SET or a NOT")]
    BuiltIn(String),
    #[error("there is no <{0}>; did you mean <{1}>?")]
    Misspelt(String, &'static str),
    #[error("{0} cannot stand inside these braces; conclude that part in a rule of its own")]
    Nested(String),
    #[error("a path may only have / and ^; write a recursive rule, or one rule for each choice")]
    Path,
    #[error("these rules cannot make terms equal; conclude owl:sameAs in a Notation3 file")]
    Equates,
    #[error("{0}() would give another result each time; put the value in the data, or write [] in the head")]
    Volatile(String),
    #[error("{0}: tessera reads RDF 1.1, which has nothing of the kind")]
    Rdf12(String),
    #[error(
        "the imported .srl file is not among the rules, and nothing is fetched; import a local file by its relative path"
    )]
    NotImported,
    #[error("there may be {1} {0}; split the rule")]
    TooMany(&'static str, usize),
}
