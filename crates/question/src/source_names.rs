//! Advisories name a package by its source, and `packages` by what was built from that.
//!
//! A name alone does not say which is meant: `samba` is a server, and also the source of a library
//! that many desktops have. So a no stands only if it holds under both readings. Likewise, a
//! package manager's own output has an architecture after each name, which the facts lack.

use std::collections::BTreeSet;

use crate::error::{EvalError, Outcome};
use crate::functions::{Body, Function};
use crate::installed::VERSIONS;
use crate::list::{ListKind, Lists};
use crate::meter::Meter;
use crate::packed::extend::{Cell, Extended, ListWriter};
use crate::packed::{self, PackedMap};
use crate::plan::Node;
use crate::value::{Literal, Map, Value};
use crate::{Host, marks};

/// As dpkg writes them after a colon, and rpm after a dot.
const ARCHITECTURES: &str = "all any native amd64 arm64 armel armhf i386 loong64 mips64el mipsel \
    ppc64el riscv64 s390x noarch src x86_64 x86_64_v2 i586 i686 aarch64 armv7hl ppc64 ppc64le";

pub fn architectures() -> impl Iterator<Item = &'static str> {
    ARCHITECTURES.split(' ')
}

/// What comes before the architecture, if the name ends in one.
pub fn before_architecture(name: &str) -> Option<&str> {
    let is_known = |it: &(&str, &str)| architectures().any(|known| known == it.1);
    name.rsplit_once([':', '.']).filter(is_known).map(|it| it.0)
}

/// The name in `libc6:amd64`, `glibc.x86_64` or `glibc-2.34-100.el9.x86_64`. Any other stays whole.
pub fn without_architecture(name: &str) -> &str {
    let Some(bare) = before_architecture(name) else { return name };
    let is_number = |it: &str| it.starts_with(|it: char| it.is_ascii_digit());
    match Vec::from_iter(bare.rsplitn(3, '-'))[..] {
        [release, version, name] if is_number(release) && is_number(version) => name,
        _ => bare,
    }
}

/// The texts and members that a question spells, but for those that it makes plain with `string`.
pub fn spelled_in(plan: &Node) -> Vec<Vec<u8>> {
    fn visit<'a>(node: &'a Node, is_plain: bool, found: &mut [BTreeSet<&'a [u8]>; 2]) {
        let texts = |all: &'a [Literal]| all.iter().filter_map(|it| it.value().text());
        let own = &mut found[usize::from(is_plain)];
        match node {
            Node::Literal(one) => own.extend(texts(std::slice::from_ref(one))),
            Node::Literals(all) => own.extend(texts(all)),
            Node::Field(_, name) | Node::Has(_, name) => _ = own.insert(name),
            _ => {}
        }
        let is_plain = matches!(node, Node::Call(function, _) if function.name == "string");
        node.children().into_iter().for_each(|it| visit(it, is_plain, found));
    }
    let mut found = Default::default();
    visit(plan, false, &mut found);
    found[0].difference(&found[1]).map(|it| it.to_vec()).collect()
}

/// The tests that a loop over `fact` makes of part of a name, such as `p.contains("ssl")`.
fn patterns_in<'a>(node: &'a Node, fact: &str, variable: Option<usize>) -> Vec<&'a Node> {
    let variable = match node {
        Node::Loop(it) if matches!(&it.range, Node::Fact(own) if **own == *fact.as_bytes()) => {
            Some(it.variable)
        }
        _ => variable,
    };
    let children = node.children();
    match (node, &children[..]) {
        (Node::Matches(..), [Node::Variable(it)])
        | (Node::Call(..), [Node::Variable(it), Node::Literal(_)])
            if variable == Some(*it) =>
        {
            vec![node]
        }
        _ => children.into_iter().flat_map(|it| patterns_in(it, fact, variable)).collect(),
    }
}

fn fits<'a>(name: &'a [u8], pattern: &'a Node, meter: &'a Meter) -> Outcome<'a, bool> {
    match (pattern, &pattern.children()[..]) {
        (Node::Matches(_, pattern), _) => pattern.is_match(name, meter),
        (Node::Call(Function { body: Body::Native(test), .. }, _), [_, Node::Literal(part)]) => {
            Ok(matches!(test(&[Value::Text(name), part.value()], meter)?, Some(Value::Bool(true))))
        }
        _ => Ok(false),
    }
}

/// The host with the names that are `spelled`, listed or fit a pattern read as sources in `packages`, or, if
/// `in_sources`, as built packages in `source_packages`. Also those for which that makes a
/// difference. `None` if there are none.
pub fn other_reading(
    host: &Host,
    in_sources: bool,
    (plan, spelled): (&Node, &[Vec<u8>]),
    lists: Lists<'_>,
    meter: &Meter,
) -> Result<Option<(Host, Vec<String>)>, EvalError> {
    let facts = host.facts();
    let [asked, other] =
        [in_sources, !in_sources].map(|it| VERSIONS[usize::from(it)].map(|it| map(facts, it)));
    let Some(all) = asked[0].map(|_| other[0].unwrap_or(PackedMap::EMPTY)) else { return Ok(None) };
    let meant = |name: &[u8]| {
        let bare = without_architecture(str::from_utf8(name).unwrap_or_default()).as_bytes();
        let own = versions(asked, name);
        match own.is_empty() {
            // A source's versions cover all that was built from it.
            false if in_sources => None,
            true if bare != name => [asked, other]
                .into_iter()
                .flat_map(|maps| [name, bare].map(|it| versions(maps, it)))
                .find(|it| !it.is_empty()),
            _ => Some(versions(other, name)).filter(|it| !it.is_empty() && *it != own),
        }
    };
    let differs = |name: &&[u8]| meant(name).is_some();
    let mut names = BTreeSet::from_iter(spelled.iter().map(Vec::as_slice).filter(differs));
    let patterns = patterns_in(plan, VERSIONS[usize::from(in_sources)][0], None);
    for name in names_in(all).take_while(|_| !lists.is_empty() || !patterns.is_empty()) {
        let mut tests = patterns.iter().map(|it| fits(name, it, meter));
        let fits = tests.find(|it| !matches!(it, Ok(false))).transpose()?.is_some();
        if (fits || !lists.is_empty()) && differs(&name) && (fits || is_listed(name, lists, meter)?)
        {
            names.insert(name);
        }
    }
    let listed = listed_with_architectures(asked[0].into_iter().chain([all]), lists, host)?;
    names.extend(listed.iter().map(String::as_bytes).filter(differs));
    let names = Vec::from_iter(names.into_iter().filter_map(|it| str::from_utf8(it).ok()));
    if names.is_empty() {
        return Ok(None);
    }
    let mut maps = asked.map(|it| Extended::new(it.unwrap_or(PackedMap::EMPTY), names.len()));
    for &name in &names {
        let all = meant(name.as_bytes()).unwrap_or_default();
        let mut all = all.iter().map(|it| Cell::Text(str::from_utf8(it).unwrap_or_default()));
        all.next().unwrap_or(Cell::Text("")).write(maps[0].insert(name));
        if all.len() == 0 {
            maps[1].remove(name);
            continue;
        }
        let mut newer = ListWriter::new(maps[1].insert(name));
        all.for_each(|it| it.write(newer.item()));
        newer.finish();
    }
    let mut facts = Extended::new(facts, maps.len());
    for (name, map) in VERSIONS[usize::from(in_sources)].into_iter().zip(maps) {
        packed::write_packed_map(&map.finish(), facts.insert(name));
    }
    let mut packed = facts.finish();
    marks::mark_packages_again(&mut packed);
    let names = names.into_iter().map(String::from).collect();
    Ok(Some((Host::with_more_steps(packed, host.more_steps()), names)))
}

fn is_listed<'a>(name: &'a [u8], lists: Lists<'a>, meter: &'a Meter) -> Outcome<'a, bool> {
    for (_, list) in lists.iter().filter(|it| it.1.kind == ListKind::Text) {
        if list.find(Value::Text(name), meter)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The entries of lists that are one of these packages with an architecture. The search has a budget of its
/// own, so that it fails no host that has the steps to look each package up once.
fn listed_with_architectures<'a>(
    maps: impl Iterator<Item = PackedMap<'a>>,
    lists: Lists<'_>,
    host: &Host,
) -> Outcome<'static, Vec<String>> {
    let mut found = Vec::new();
    for map in maps {
        for (_, list) in lists.iter().filter(|it| it.1.kind == ListKind::Text) {
            let meter = Meter::for_host(host);
            for name in names_in(map).filter_map(|it| str::from_utf8(it).ok()) {
                let is_it = |it: &String| {
                    it.len() > name.len() && without_architecture(it).eq_ignore_ascii_case(name)
                };
                found.extend(list.continuing(name, &meter)?.into_iter().filter(is_it));
            }
        }
    }
    Ok(found)
}

fn names_in(map: PackedMap<'_>) -> impl Iterator<Item = &[u8]> {
    (0..map.len()).map(move |at| map.entry(at).0)
}

fn map<'a>(facts: PackedMap<'a>, name: &str) -> Option<PackedMap<'a>> {
    let Value::Map(Map::Packed(map)) = facts.get(name.as_bytes())? else { return None };
    Some(map)
}

/// Oldest first.
fn versions<'a>(maps: [Option<PackedMap<'a>>; 2], name: &[u8]) -> Vec<&'a [u8]> {
    let [oldest, newer] = maps.map(|it| it?.get(name));
    let newer =
        newer.and_then(|it| if let Value::List(all) = it { Some(all.items()) } else { None });
    oldest.into_iter().chain(newer.into_iter().flatten()).filter_map(Value::text).collect()
}
