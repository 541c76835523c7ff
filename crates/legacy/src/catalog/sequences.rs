use super::*;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequences(BTreeMap<u64, u64>);

impl Sequences {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, number: u64) -> bool {
        self.range_with(number).is_some()
    }

    pub fn insert(&mut self, number: u64) {
        if !self.contains(number) {
            let before = number.checked_sub(1).and_then(|before| self.range_with(before));
            let last = self.0.remove(&(number + 1)).unwrap_or(number);
            self.0.insert(before.map_or(number, |(first, _)| first), last);
        }
    }

    pub fn remove(&mut self, number: u64) {
        if let Some((first, last)) = self.range_with(number) {
            self.0.remove(&first);
            self.0.extend((first < number).then(|| (first, number - 1)));
            self.0.extend((number < last).then(|| (number + 1, last)));
        }
    }

    fn range_with(&self, number: u64) -> Option<(u64, u64)> {
        let (&first, &last) = self.0.range(..=number).next_back()?;
        (number <= last).then_some((first, last))
    }
}
