//! A value that takes one word while it is empty, for the rarely used fields of a million connections.

use std::ops::{Deref, DerefMut};

/// A type whose empty value can be borrowed without an allocation.
pub trait Sparse: Default + 'static {
    /// Equal to the default value.
    const EMPTY: &Self;

    /// Whether the value is equal to [`Self::EMPTY`], apart from spare capacity.
    fn is_empty(&self) -> bool;
}

/// A box that is allocated by its first mutable use.
#[derive(Default)]
pub struct SparseBox<T>(Option<Box<T>>);

impl<T: Sparse> SparseBox<T> {
    /// Frees the box and the value's spare capacity, if the value is empty.
    pub fn free_if_empty(&mut self) {
        self.0.take_if(|value| value.is_empty());
    }

    /// Returns the value, and frees the box.
    pub fn take(&mut self) -> T {
        self.0.take().map(|value| *value).unwrap_or_default()
    }
}

impl<T: Sparse> Deref for SparseBox<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or(T::EMPTY)
    }
}

impl<T: Sparse> DerefMut for SparseBox<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.get_or_insert_default()
    }
}

impl<T: 'static> Sparse for Vec<T> {
    const EMPTY: &Self = &Vec::new();

    fn is_empty(&self) -> bool {
        Vec::is_empty(self)
    }
}

impl Sparse for String {
    const EMPTY: &Self = &String::new();

    fn is_empty(&self) -> bool {
        String::is_empty(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_empty_value_is_freed() {
        let mut values = SparseBox::<Vec<u8>>::default();
        assert!(values.is_empty() && values.0.is_none());
        values.push(1);
        values.free_if_empty();
        assert_eq!(values.pop(), Some(1));
        values.free_if_empty();
        assert!(values.0.is_none());
        values.push(2);
        assert_eq!((values.take(), values.take()), (vec![2], Vec::new()));
    }
}
