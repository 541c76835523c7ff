//! What readers work out from a segment when they first need it. It is never saved, and goes when the segment is closed.

use std::{
    any::Any,
    sync::{Arc, Mutex, PoisonError},
};

/// At most one value of each type. A clone is empty, since its segment may be about to change.
#[derive(Debug, Default)]
pub struct Derived(Mutex<Vec<Arc<dyn Any + Send + Sync>>>);

impl Clone for Derived {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Derived {
    /// The value of type `T`, which starts as its default.
    pub fn get<T: Any + Default + Send + Sync>(&self) -> Arc<T> {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        all.iter().find_map(|it| it.clone().downcast().ok()).unwrap_or_else(|| {
            let new = Arc::<T>::default();
            all.push(new.clone());
            new
        })
    }
}
