//! The paths that lead from a person to that person's records.

use std::fmt;

/// Steps, one after another, as in the property path `^<e:patient>/<e:result>`. It has at least one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwningPath(pub Vec<OwningStep>);

/// One of an [`OwningPath`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwningStep {
    /// An IRI between `<` and `>`.
    pub predicate: String,
    /// Whether it leads from the object to the subject, which is written with `^`.
    pub is_inverse: bool,
    /// Whether it may be taken several times, which is written with `+`.
    pub repeats: bool,
}

impl OwningPath {
    /// `expand` gives the IRI for a prefixed name. The error is a sentence for the user.
    pub fn parse(text: &str, expand: impl Fn(&str) -> Option<String>) -> Result<Self, String> {
        let (mut rest, mut steps) = (text.trim(), Vec::new());
        let malformed = || {
            format!(
                "{text} is not a path of records. Write properties with / between them, each perhaps after ^ and before +, \
                 as in '^<http://example.org/patient>/<http://example.org/result>'"
            )
        };
        let take =
            |rest: &mut &str, sign| rest.strip_prefix(sign).map(|it| *rest = it.trim_start()).is_some();
        loop {
            let is_inverse = take(&mut rest, '^');
            let end = match rest.starts_with('<') {
                true => rest.find('>').ok_or_else(malformed)? + 1,
                false => {
                    rest.find(|it: char| it.is_whitespace() || "/+*?|()!^".contains(it)).unwrap_or(rest.len())
                }
            };
            let predicate = match &rest[..end] {
                name if name.starts_with('<') => name.to_owned(),
                name if name.contains(':') => {
                    format!(
                        "<{}>",
                        expand(name)
                            .ok_or_else(|| format!("the prefix of {name} is not known: write <IRI>"))?
                    )
                }
                _ => return Err(malformed()),
            };
            rest = rest[end..].trim_start();
            steps.push(OwningStep { predicate, is_inverse, repeats: take(&mut rest, '+') });
            if rest.is_empty() {
                return Ok(Self(steps));
            }
            take(&mut rest, '/').then_some(()).ok_or_else(malformed)?;
        }
    }
}

impl OwningPath {
    /// The text of its steps up to that with this `number`, if it may go on after that.
    pub fn open_after(&self, number: usize) -> Option<String> {
        (self.0[number].repeats || number + 1 < self.0.len())
            .then(|| Self(self.0[..=number].to_vec()).to_string())
    }
}

impl fmt::Display for OwningPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let step = |OwningStep { predicate, is_inverse, repeats }: &OwningStep| {
            format!("{}{predicate}{}", if *is_inverse { "^" } else { "" }, if *repeats { "+" } else { "" })
        };
        formatter.write_str(&Vec::from_iter(self.0.iter().map(step)).join("/"))
    }
}

#[test]
fn a_path_is_read_whole_or_refused() {
    let read = |text| OwningPath::parse(text, |name| Some(format!("e:/{}", name.strip_prefix(':')?)));
    assert_eq!(read(" ^:a / <e:/b/c>+/^ :d+ ").unwrap().to_string(), "^<e:/a>/<e:/b/c>+/^<e:/d>+");
    for text in ["", "^", ":a/", ":a|:b", ":a*", "(:a)", "!:a", "<e:a", "<e:a><e:b>", "a", "x:a", ":a :b"] {
        assert!(read(text).is_err(), "{text}");
    }
}
