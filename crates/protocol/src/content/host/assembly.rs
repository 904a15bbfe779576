//! Putting pieces together, and checking the result against its name.

use std::{
    cell::RefCell,
    rc::{Rc, Weak},
    sync::Arc,
};

use tallyproof_registry::Signature;

use crate::content::{
    catalogue::{Catalogue, ContentId, Entry, id_of},
    piece::{Cover, Label, PIECE_BYTES, Piece},
};
use crate::wire::Edition;

/// Something that a host lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// A catalogue with a higher version than the host's.
    Newer(Edition),
    /// Any other catalogue that a sweep has named. The ledger was restored, or the sweep is a
    /// recording, and only a querier can say which.
    Doubted(Edition),
    Item(Entry),
}

impl Goal {
    pub fn id(self) -> ContentId {
        match self {
            Self::Newer(edition) | Self::Doubted(edition) => edition.id(),
            Self::Item(entry) => entry.id,
        }
    }

    /// A catalogue's size is not known until a piece has come.
    pub fn bytes(self) -> usize {
        if let Self::Item(entry) = self { entry.bytes as usize } else { 0 }
    }
}

/// A whole item or catalogue, which agrees with its name.
pub struct Parcel {
    pub(super) id: ContentId,
    pub(super) bytes: Arc<[u8]>,
    /// What it takes to pass it on. This is not saved.
    seal: Option<(Cover, Vec<Signature>)>,
}

impl Parcel {
    pub(super) fn unsealed(bytes: Vec<u8>) -> Self {
        Self { id: id_of(&bytes), bytes: bytes.into(), seal: None }
    }

    /// How many pieces it has, if it can be passed on under this label.
    pub(super) fn pieces_under(&self, label: Label) -> Option<usize> {
        self.seal.as_ref().filter(|it| it.0.label == label).map(|it| it.1.len())
    }

    pub(super) fn piece(&self, index: usize) -> Option<Vec<u8>> {
        let (cover, signatures) = self.seal.as_ref()?;
        Some(cover.piece(&self.bytes, index, signatures.get(index)?))
    }
}

/// What to ask a querier for, and how to open the reply on any thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Download {
    pub(super) goal: Goal,
    pub(super) cover: Cover,
}

impl Download {
    pub fn label(&self) -> Label {
        self.cover.label
    }

    /// `None` unless these are all its pieces, as they were signed.
    pub fn open(&self, pieces: &[u8]) -> Option<Parcel> {
        let verified = |bytes| Piece::parse(bytes).filter(|&piece| self.cover.verifies(piece));
        self.join(pieces.chunks(PIECE_BYTES).map(verified))
    }

    fn join<'a>(&self, pieces: impl Iterator<Item = Option<Piece<'a>>>) -> Option<Parcel> {
        let (mut bytes, mut signatures) = (Vec::new(), Vec::new());
        for piece in pieces {
            self.cover.decrypt(piece?, &mut bytes);
            signatures.push(piece?.signature());
        }
        let id = if let Goal::Item(entry) = self.goal {
            bytes.truncate(entry.bytes as usize);
            id_of(&bytes)
        } else {
            Catalogue::from_bytes(&bytes)?.edition().id()
        };
        let seal = Some((self.cover, signatures));
        (id == self.goal.id()).then(|| Parcel { id, bytes: bytes.into(), seal })
    }
}

/// The pieces of one item that have been found genuine.
pub(super) struct Assembly {
    pub download: Download,
    pieces: RefCell<Vec<Option<Box<[u8]>>>>,
}

impl Assembly {
    /// Keeps the piece, and returns true, if it is genuine.
    pub fn admit(&self, piece: Piece<'_>) -> bool {
        let mut pieces = self.pieces.borrow_mut();
        if let Some(Some(known)) = pieces.get(piece.index) {
            return **known == *piece.bytes;
        }
        let is_genuine = self.download.cover.verifies(piece);
        if is_genuine {
            pieces.resize(piece.count, None);
            pieces[piece.index] = Some(piece.bytes.into());
        }
        is_genuine
    }

    pub fn piece(&self, index: usize) -> Option<Vec<u8>> {
        Some(self.pieces.borrow().get(index)?.as_ref()?.to_vec())
    }
}

/// Where a host keeps pieces and parcels. Clones share it, so agents in one thread keep one copy of
/// each. Every agent must still receive every piece for itself.
#[derive(Clone, Default)]
pub struct Assemblies(Rc<RefCell<InUse>>);

#[derive(Default)]
struct InUse {
    assemblies: Vec<Weak<Assembly>>,
    parcels: Vec<Weak<Parcel>>,
}

impl Assemblies {
    pub(super) fn begin(&self, download: Download) -> Rc<Assembly> {
        let new = || Some(Assembly { download, pieces: RefCell::default() });
        find_or_add(&mut self.0.borrow_mut().assemblies, |it| it.download == download, new)
            .expect("one can always be made")
    }

    pub(super) fn finish(&self, Assembly { download, pieces }: &Assembly) -> Option<Rc<Parcel>> {
        let join = || download.join(pieces.borrow().iter().map(|it| Piece::parse(it.as_ref()?)));
        self.keep(download.label(), join)
    }

    pub(super) fn keep(
        &self,
        label: Label,
        make: impl FnOnce() -> Option<Parcel>,
    ) -> Option<Rc<Parcel>> {
        find_or_add(&mut self.0.borrow_mut().parcels, |it| it.pieces_under(label).is_some(), make)
    }
}

fn find_or_add<T>(
    all: &mut Vec<Weak<T>>,
    is_wanted: impl Fn(&T) -> bool,
    make: impl FnOnce() -> Option<T>,
) -> Option<Rc<T>> {
    all.retain(|it| it.strong_count() > 0);
    let known = all.iter().filter_map(Weak::upgrade).find(|it| is_wanted(it));
    known.or_else(|| make().map(Rc::new).inspect(|new| all.push(Rc::downgrade(new))))
}
