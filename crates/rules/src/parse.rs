//! Makes one rule set of several files.

use std::collections::{BTreeSet, HashMap};
use std::sync::Mutex;

use crate::helpers::Helpers;
use crate::{Rule, RuleError, RuleFile, RuleSet, edges, n3, owl_el, srl};

/// How many renamings of variables are tried in the search for repeated rules. A repeat that is missed only costs time.
const RENAMINGS_MAX: usize = 2_000_000;
/// The rules that were read last are kept, unless their text is longer.
const KEPT_BYTES_MAX: usize = 1 << 17;

impl RuleSet {
    /// The rules of all `files`, each once, with the four rules of equality replaced by the flag.
    pub fn parse(files: &[RuleFile]) -> Result<Self, RuleError> {
        // Each small update asks for the same rules several times, and reading `owl-rl` takes longer than applying it.
        static LATEST: Mutex<Option<(Vec<RuleFile>, RuleSet)>> = Mutex::new(None);
        let latest = || LATEST.lock().expect("nothing panics under it");
        if let Some((_, rules)) = latest().as_ref().filter(|(known, _)| known == files) {
            return Ok(rules.clone());
        }
        let rules = Self::read(files)?;
        if files.iter().map(|file| file.text.len()).sum::<usize>() <= KEPT_BYTES_MAX {
            *latest() = Some((files.to_vec(), rules.clone()));
        }
        Ok(rules)
    }

    fn read(files: &[RuleFile]) -> Result<Self, RuleError> {
        let (upper, files): (Vec<_>, Vec<_>) = files.iter().cloned().partition(RuleFile::is_upper);
        let is_el_alone = RuleFile::is_el_alone(&files);
        // `owl-el` goes first. Its helper relations are the largest, and only the first three with an argument are packed.
        let (el, others): (Vec<_>, Vec<_>) = files.iter().partition(|file| file.is_el());
        let mut rules: Vec<Rule> = Vec::new();
        let mut by_constants = HashMap::<_, Vec<usize>>::new();
        let mut renamings = 0;
        let mut helpers = Helpers::default();
        let el = el.first().map(|file| file.rules_after(&mut helpers)).transpose()?;
        let mut el = owl_el::select(el.unwrap_or_default(), is_el_alone);
        for file in others {
            for rule in file.rules_after(&mut helpers)? {
                let alike = by_constants.entry(rule.constants()).or_default();
                renamings += alike.len() * rule.renamings();
                if renamings > RENAMINGS_MAX || !alike.iter().any(|&known| rules[known].same_shape(&rule)) {
                    alike.push(rules.len());
                    rules.push(rule);
                }
            }
        }
        let four = Rule::equality();
        let equality = four.iter().all(|wanted| rules.iter().any(|rule| rule.same_shape(wanted)));
        if equality {
            rules.retain(|rule| !four.iter().any(|implied| implied.same_shape(rule)));
            let mut checked = el.iter().filter(|_| is_el_alone).chain(&rules);
            if let Some(rule) = checked.find(|rule| rule.tells_terms_apart()) {
                return Err(RuleError::TellsEqualTermsApart(rule.name.clone()));
            }
            el = owl_el::under_equality(&el, &rules);
        }
        let upper = srl::upper_layer(&upper)?;
        if let Some(set) = RuleFile::beside_el(&files) {
            edges::check_unread(&rules, &upper, set)?;
        }
        el.append(&mut rules);
        Ok(Self { rules: el, equality, upper })
    }
}

impl Rule {
    /// The four rules that [`RuleSet::equality`] stands for.
    pub fn equality() -> Vec<Self> {
        RuleFile::equality().rules().expect("the built-in rules are valid")
    }
}

impl RuleFile {
    /// The rules of a Notation3 file just as they are written, those of equality included.
    pub fn rules(&self) -> Result<Vec<Rule>, RuleError> {
        self.rules_after(&mut Helpers::default())
    }

    /// Whether it has one of `terms`, which are in canonical text, however it writes them, or a literal of such a datatype.
    ///
    /// This also works for SPARQL-RL with an expression that only an earlier release accepted.
    pub fn has_any(&self, terms: &BTreeSet<String>) -> Result<bool, RuleError> {
        if terms.iter().any(|term| self.text.contains(term)) {
            return Ok(true);
        }
        if self.is_upper() {
            let is_wanted = |it: &String| {
                terms.contains(it)
                    || it.rsplit_once("\"^^").is_some_and(|(_, datatype)| terms.contains(datatype))
            };
            return Ok(srl::terms_in(self)?.iter().any(is_wanted));
        }
        let parsed = format!("{:?}", self.rules()?);
        Ok(terms
            .iter()
            .any(|term| parsed.contains(&format!("{term:?}")) || parsed.contains(&format!("^^{term}"))))
    }

    /// Like [`rules`](Self::rules), numbering its helper relations after those of earlier files.
    pub(crate) fn rules_after(&self, helpers: &mut Helpers) -> Result<Vec<Rule>, RuleError> {
        helpers.begin_file();
        n3::rules(self, helpers).map_err(|(line, cause)| RuleError::N3 {
            file: self.name.clone(),
            line,
            cause,
        })
    }
}
