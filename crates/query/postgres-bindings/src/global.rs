//! Mutable state of one server process.

use std::{cell::Cell, ops::Deref};

pub struct Global<T>(Cell<T>);

// SAFETY: a server process has one thread.
unsafe impl<T> Sync for Global<T> {}

impl<T> Global<T> {
    pub const fn new(value: T) -> Self {
        Self(Cell::new(value))
    }
}

impl Global<bool> {
    pub fn set_if(&self, condition: bool) {
        self.set(self.get() || condition);
    }
}

impl<T> Deref for Global<T> {
    type Target = Cell<T>;

    fn deref(&self) -> &Cell<T> {
        &self.0
    }
}
