//! A map from the positions of a sweep's parts, for the loops that look every part up at each review.

/// In order of part, and side by side in memory, so that those loops seldom wait for it.
pub struct ByPart<T>(Vec<Option<T>>);

impl<T> ByPart<T> {
    pub fn new(parts: usize) -> Self {
        Self((0..parts).map(|_| None).collect())
    }

    pub fn get(&self, part: usize) -> Option<&T> {
        self.0[part].as_ref()
    }

    pub fn get_mut(&mut self, part: usize) -> Option<&mut T> {
        self.0[part].as_mut()
    }

    pub fn get_or_insert_with(&mut self, part: usize, new: impl FnOnce() -> T) -> &mut T {
        self.0[part].get_or_insert_with(new)
    }

    pub fn parts(&self) -> impl Iterator<Item = usize> {
        self.iter().map(|it| it.0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        self.0.iter().enumerate().filter_map(|(part, it)| Some((part, it.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut T)> {
        self.0.iter_mut().enumerate().filter_map(|(part, it)| Some((part, it.as_mut()?)))
    }
}
