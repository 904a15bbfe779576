//! Walks the files of containers, less those that an earlier walk came to by another name. Most of what
//! a sandboxed service sees is the host's, and containers share volumes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use super::containers::{self, Contained};
use super::disks::own_files;
use super::files::Scope;
use super::mounts::{Kind, Mount, Source};
use super::search::{Progress, Search};
use super::skips::Skip;
use super::walk::{Entry, Visitor, walk};
use crate::{HashScope, platform};

/// A directory, as far as one mount shows it.
#[derive(Clone)]
struct Part {
    top: PathBuf,
    source: Source,
    covered: Covered,
}

/// The places in a file system that other mounts hide.
type Covered = Rc<HashSet<PathBuf>>;

struct Walks<'s, S> {
    search: &'s mut S,
    host: Rc<Scope>,
    wanted: HashScope<'s>,
    max_bytes: u64,
    /// What was covered in each directory that has been walked.
    walked: HashMap<Source, Vec<Covered>>,
    in_this_container: Vec<Part>,
}

/// Keeps a walk to one mount.
struct OneMount<'s, V> {
    visitor: &'s mut V,
    scope: &'s Scope,
    path: &'s Path,
}

/// Call it once the host's own files have been walked from `starts`.
pub fn walk_containers<'a>(
    wanted: HashScope,
    starts: &[PathBuf],
    max_bytes: u64,
    search: &mut (impl Search<'a> + Visitor),
) {
    let host = search.progress().scope.clone();
    let mut walked = HashMap::<_, Vec<_>>::new();
    let starts = match wanted {
        HashScope::Under(_) => starts.iter().filter_map(|it| host.resolve(it).ok()).collect(),
        HashScope::EveryLocalDisk => {
            // An agent in a container of its own has mounts that are not the host's.
            let own = platform::mounts().into_iter().flatten();
            let own = own.filter(|it| !it.path.starts_with(host.root()));
            walked.extend(own.filter_map(|it| Some((it.source?, vec![Covered::default()]))));
            vec![host.root().to_owned()]
        }
    };
    let on_the_host = starts.iter().flat_map(|it| parts_under(&host, it)).map(|it| it.1).collect();
    let mut walks =
        Walks { search, host, wanted, max_bytes, walked, in_this_container: on_the_host };
    walks.leave(true);
    containers::search_each(&mut walks);
}

fn parts_under<'s>(scope: &'s Scope, start: &Path) -> Vec<(&'s Mount, Part)> {
    let mounts = &scope.mounts;
    let tops = [start].into_iter().chain(mounts.below(start).map(|it| &*it.path));
    let part = |top: &Path| {
        let source = mounts.source_of(top)?;
        let hidden = mounts.below(top).filter_map(|it| it.path.strip_prefix(top).ok());
        let covered = Rc::new(hidden.map(|it| source.1.join(it)).collect());
        Some((mounts.holding(top)?, Part { top: top.into(), source, covered }))
    };
    tops.filter_map(part).collect()
}

fn hides(covered: &Covered, place: &Path) -> bool {
    place.ancestors().any(|it| covered.contains(it))
}

impl<'a, S: Search<'a> + Visitor> Walks<'_, S> {
    /// The directories of `part` that no walk has come to.
    fn rest_of(&self, Part { top, source: (device, start), covered }: &Part) -> Vec<Part> {
        let (mut places, mut rest) = (vec![start.clone()], Vec::new());
        while let Some(place) = places.pop() {
            let above = place.ancestors().filter_map(|it| self.walked.get(&(*device, it.into())));
            match above.flatten().find(|it| !hides(it, &place)) {
                Some(unseen) => {
                    let is_seen_here =
                        |it: &&PathBuf| it.starts_with(&place) && !hides(covered, it);
                    places.extend(unseen.iter().filter(is_seen_here).cloned());
                }
                None => {
                    let top = top.iter().chain(place.iter().skip(start.iter().count())).collect();
                    rest.push(Part { top, source: (*device, place), covered: covered.clone() });
                }
            }
        }
        rest
    }

    fn to_walk(&self, scope: &Scope, mount: &Mount, part: Part) -> Result<Part, Skip> {
        scope.leaves_out(&part.top).map_or(Ok(()), Err)?;
        match (&self.wanted, &mount.kind) {
            (HashScope::EveryLocalDisk, _) => own_files(&self.host, mount, &part.top)?,
            (_, Kind::MadeUp) => return Err(Skip::NoContents),
            // Its `paths` are read under their own names, and the rest of it must not be.
            _ if scope.shows_the_host(&part.top) => return Err(Skip::ReadElsewhere),
            _ => {}
        }
        match scope.hangs(&part.top) {
            true => Err(Skip::Unreadable),
            // It was taken from a table, and a link there would lead out of the container.
            false if part.top != scope.root() && scope.resolve(&part.top)? != part.top => {
                Err(Skip::NoContents)
            }
            false if is_only_a_mask(&part.top) => Err(Skip::NoContents),
            false => Ok(part),
        }
    }
}

impl<'a, S: Search<'a> + Visitor> Contained<'a> for Walks<'_, S> {
    fn progress(&mut self) -> &mut Progress<'a> {
        self.search.progress()
    }

    fn search_inside(&mut self) {
        let scope = self.progress().scope.clone();
        let starts = match self.wanted {
            HashScope::EveryLocalDisk => vec![scope.root().to_owned()],
            HashScope::Under(paths) => self.progress().locate_inside(paths),
        };
        let mut by_mount = BTreeMap::<_, Vec<_>>::new();
        for (mount, whole) in starts.iter().flat_map(|it| parts_under(&scope, it)) {
            for part in self.rest_of(&whole) {
                let top = part.top.clone();
                match self.to_walk(&scope, mount, part) {
                    Ok(part) => {
                        by_mount.entry(&mount.path).or_default().push(top);
                        self.in_this_container.push(part);
                    }
                    Err(skip) => self.progress().skip(&top, skip),
                }
            }
        }
        for (path, tops) in by_mount {
            walk(
                &tops,
                self.max_bytes,
                &mut OneMount { visitor: self.search, scope: &scope, path },
            );
        }
    }

    fn leave(&mut self, was_in_reach: bool) {
        for Part { source, covered, .. } in
            self.in_this_container.drain(..).filter(|_| was_in_reach)
        {
            self.walked.entry(source).or_default().push(covered);
        }
    }
}

/// systemd hides a directory from a service under an empty one.
pub fn is_only_a_mask(top: &Path) -> bool {
    fs::metadata(top).is_ok_and(|it| platform::is_masked(top, &it))
        && fs::read_dir(top).is_ok_and(|mut it| it.next().is_none())
}

impl<V: Visitor> Visitor for OneMount<'_, V> {
    fn leaves_out(&self, path: &Path) -> Option<Skip> {
        let is_another = path != self.path && self.scope.mounts.at(path).is_some();
        is_another.then_some(Skip::ReadElsewhere).or_else(|| self.scope.leaves_out(path))
    }

    fn hangs(&self, path: &Path) -> bool {
        self.scope.hangs(path)
    }

    fn visit(&mut self, file: &Entry) -> io::Result<()> {
        self.visitor.visit(file)
    }

    fn skip(&mut self, path: &Path, skip: Skip) {
        self.visitor.skip(path, skip);
    }

    fn may_go_on(&mut self) -> bool {
        self.visitor.may_go_on()
    }
}
