//! Plain HTTP requests, with no retries and nothing shared with the real client.

use std::time::{Duration, Instant};

use serde_json::Value;
use ureq::http::{HeaderMap, Request};

/// How long a condition may take to come true, on a slow and busy machine.
const PATIENCE: Duration = Duration::from_secs(120);

/// What a node answered. The status is 0 if it did not.
#[derive(Debug, Default)]
pub struct Answer {
    /// The HTTP status.
    pub status: u16,
    /// The headers.
    pub headers: HeaderMap,
    /// The body, or why there was none.
    pub text: String,
}

impl Answer {
    /// The body as JSON.
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.text).unwrap_or_else(|_| panic!("not JSON: {self:?}"))
    }
}

/// Sends one request.
pub fn request(method: &str, url: &str, headers: &[(&str, &str)], body: &[u8]) -> Answer {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let agent = config.timeout_global(Some(PATIENCE)).build().new_agent();
    let head = Request::builder().method(method).uri(url);
    let head = headers.iter().fold(head, |head, (name, value)| head.header(*name, *value));
    let sent = match method {
        "GET" | "HEAD" | "DELETE" if body.is_empty() => agent.run(head.body(()).expect("a valid request")),
        _ => agent.run(head.body(body).expect("a valid request")),
    };
    let answer = sent.and_then(|response| {
        let (head, body) = response.into_parts();
        let text = body.into_with_config().read_to_string()?;
        Ok(Answer { status: head.status.as_u16(), headers: head.headers, text })
    });
    answer.unwrap_or_else(|error| Answer { text: error.to_string(), ..Answer::default() })
}

/// Repeats a request for as long as it gets a 503 or no answer.
#[track_caller]
pub fn retried(mut request: impl FnMut() -> Answer) -> Answer {
    let (started, mut answer) = (Instant::now(), request());
    while matches!(answer.status, 0 | 503) {
        assert!(started.elapsed() < PATIENCE, "still no proper answer: {answer:?}");
        std::thread::sleep(Duration::from_millis(50));
        answer = request();
    }
    answer
}

/// Waits until `condition` holds, and fails the test if it never does.
#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < PATIENCE, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
