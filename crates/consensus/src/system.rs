//! Random numbers and blocking work.

/// From the operating system, so that it differs between two starts from the same disk.
pub fn random() -> u64 {
    getrandom::u64().expect("the operating system has random numbers")
}

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> std::io::Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}
