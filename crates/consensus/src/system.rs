//! Random numbers, the time of day and blocking work.

/// From the operating system, so that it differs between two starts from the same disk.
pub fn random() -> u64 {
    getrandom::u64().expect("the operating system has random numbers")
}

/// Unix time. No promise depends on it.
pub fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> std::io::Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}

/// Drawn at random when the kernel started, where the system tells.
pub fn boot_id() -> Option<u128> {
    static ID: std::sync::LazyLock<Option<u128>> = std::sync::LazyLock::new(|| {
        let text = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        u128::from_str_radix(&text.trim().replace('-', ""), 16).ok()
    });
    *ID
}
