//! How long owners usually take to answer this node's look-ups. Only one that takes far longer is worth a second request:
//! when all are late, asking twice would make them later.

use std::time::Duration;

use parking_lot::Mutex;

/// Each answer moves the estimate by this factor, up or down. So it follows the median, and a few slow nodes do not move it.
const STEP: f32 = 1.125;
const USUAL: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(1250));
const SLOW_FACTOR: u32 = 4;

pub(super) struct Pace(Mutex<Duration>);

impl Default for Pace {
    fn default() -> Self {
        Self(USUAL.0.into())
    }
}

impl Pace {
    pub fn note(&self, taken: Duration) {
        let mut usual = self.0.lock();
        *usual = usual.mul_f32(if taken > *usual { STEP } else { 1.0 / STEP }).clamp(USUAL.0, USUAL.1);
    }

    /// After this, an answer is slow beside the others.
    pub fn slow(&self) -> Duration {
        SLOW_FACTOR * *self.0.lock()
    }
}

#[test]
fn an_answer_is_slow_only_beside_the_others() {
    // (case, the ms that answers take in turn, the ms from which one is slow)
    let cases = [
        ("all quick", [1, 1, 1], 19..26),
        ("one node hangs", [1, 9000, 1], 19..26),
        ("all late", [300; 3], 1000..1400),
    ];
    for (case, answers, expected) in cases {
        let pace = Pace::default();
        answers.iter().cycle().take(150).for_each(|ms| pace.note(Duration::from_millis(*ms)));
        assert!(expected.contains(&pace.slow().as_millis()), "{case}: {:?}", pace.slow());
    }
}
