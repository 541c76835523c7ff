//! Tells a person what is going on, on stderr: a bar on a terminal, plain lines otherwise.

use std::io::IsTerminal;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use indicatif::{MultiProgress, ProgressBar, ProgressStyle};

/// Without a terminal, passing states are printed this far apart, so that a log stays readable.
const PLAIN_INTERVAL: Duration = Duration::from_secs(5);

static BARS: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

/// Takes any bar off the terminal while `print` writes to it.
pub fn above_the_bar<T>(print: impl FnOnce() -> T) -> T {
    BARS.suspend(print)
}

/// The progress of one command. Any thread may report to it; the bar goes when it is dropped.
pub struct Progress {
    bar: Option<ProgressBar>,
    last_printed: Mutex<Instant>,
}

impl Progress {
    /// Starts showing progress.
    pub fn start() -> Self {
        let bar = std::io::stderr().is_terminal().then(|| BARS.add(ProgressBar::new_spinner()));
        if let Some(bar) = &bar {
            bar.enable_steady_tick(Duration::from_millis(100));
        }
        Self { bar, last_printed: Mutex::new(Instant::now()) }
    }

    /// Prints a line that stays, such as the figures of a finished round.
    pub fn line(&self, line: impl AsRef<str>) {
        crate::output::tell(line.as_ref());
    }

    /// Shows a passing state, with the fraction of the work done if that is known.
    pub fn show(&self, state: impl Into<String>, fraction: Option<f64>) {
        let (state, percent) = (state.into(), fraction.map(|fraction| (fraction * 100.0) as u64));
        if let Some(bar) = &self.bar {
            let template = match percent {
                Some(_) => "{spinner} {elapsed:>3} [{bar:24}] {pos:>3}% {wide_msg}",
                None => "{spinner} {elapsed:>3} {wide_msg}",
            };
            let style = ProgressStyle::with_template(template).expect("a valid template");
            bar.set_style(style.progress_chars("=> "));
            bar.set_length(100);
            bar.set_position(percent.unwrap_or(0));
            return bar.set_message(state);
        }
        let mut last_printed = self.last_printed.lock().expect("no panic while printing");
        if last_printed.elapsed() >= PLAIN_INTERVAL {
            *last_printed = Instant::now();
            self.line(percent.map_or_else(|| state.clone(), |percent| format!("{state} ({percent}%)")));
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if let Some(bar) = &self.bar {
            bar.finish_and_clear();
        }
    }
}
