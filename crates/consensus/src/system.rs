//! Random numbers and blocking work.

/// From the operating system, so that it differs between two starts from the same disk.
pub fn random() -> u64 {
    getrandom::u64().expect("the operating system has random numbers")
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
