//! A lock on a file that ends as soon as it is dropped.

use std::fs::{File, TryLockError};

/// Closing the file is not enough, since a child that is being started has a copy of its descriptor.
pub struct Locked(File);

impl Locked {
    pub fn new(file: &File) -> Result<Locked, TryLockError> {
        let file = file.try_clone().map_err(TryLockError::Error)?;
        file.try_lock().map(|()| Locked(file))
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_ends_although_a_copy_of_its_descriptor_is_still_open() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (locked, other) = (Locked::new(file.as_file()).unwrap(), file.reopen().unwrap());
        assert!(Locked::new(&other).is_err());
        drop(locked);
        assert!(Locked::new(&other).is_ok());
    }
}
