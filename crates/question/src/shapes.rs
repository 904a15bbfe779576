//! What the agent's own facts can hold: their members, and the values of those that have only some.
//!
//! A question that asks for anything else is refused (`lint`), since no host could match it. What
//! the readers give is held to the same declaration ([`undeclared`]), so the two cannot drift.

use self::Shape::{Any, Bool, Column, List, Map, Number, OneOf, Record, Such, Text};
use crate::Ecosystem;
use crate::spelling::{Addresses, Meaning};
use crate::value::{self, Value};

pub type Members = &'static [(&'static str, Shape)];

#[derive(Clone, Copy)]
pub enum Shape {
    /// Nothing is known of it, as of a user's own fact.
    Any,
    Bool,
    Number,
    /// A number on Linux, and a SID on Windows.
    Account,
    Text,
    OneOf(&'static [&'static str]),
    /// A text that passes this test, and what to say of one that does not.
    Such(fn(&str) -> bool, &'static str),
    /// One of osquery's, which are text unless it is told otherwise.
    Column,
    List(&'static Self),
    /// Its keys are names that somebody chose.
    Map(&'static Self),
    /// The first member is the one that a question most often means.
    Record(Members),
}

const ADDRESS: Shape = Such(
    |it| it.is_empty() || Addresses::parse(it.trim()).is_some(),
    "neither an address nor a prefix such as 203.0.113.0/24; hosts look up no names, and several \
     addresses go in a list",
);
const SHA256: Shape = Such(
    |it| it.is_empty() || matches!(Meaning::of(it), Some(Meaning::Hex(it)) if it.len() == 64),
    "not a SHA-256 of 64 hex digits; to look for an MD5 or a SHA-1, publish it as an indicator",
);
const FINGERPRINT: Shape = Such(
    |it| it.strip_prefix("SHA256:").is_some_and(|it| it.len() == 43),
    "not `SHA256:` and 43 characters, as `ssh-keygen -l -f KEY` prints it",
);
/// The protocols that reach only the host itself. Nearly every process has such a socket, so in
/// `sockets` they would drown the rest.
pub const LOCAL_PROTOCOLS: [&str; 4] = ["unix", "netlink", "alg", "key"];
/// The kernel may name any.
const PROTOCOL: Shape = Such(
    |it| !it.contains(char::is_uppercase) && !LOCAL_PROTOCOLS.contains(&it),
    "not a network protocol in lower case, such as `tcp`; Unix and netlink sockets are in \
     `local_sockets`",
);
const SEEN_PROTOCOL: Shape = Such(
    |it| ["tcp", "udp", "icmp"].contains(&it) || it.parse::<u8>().is_ok(),
    "not `tcp`, `udp`, `icmp` or another protocol's number",
);
const MANAGER: Shape = OneOf(&["dpkg", "rpm", "apk", "opkg", "snap", "windows"]);
/// As Rust names them.
#[rustfmt::skip]
const ARCH: Shape = OneOf(&[
    "x86_64", "x86", "aarch64", "arm", "riscv64", "riscv32", "powerpc64", "powerpc", "s390x",
    "loongarch64", "mips64", "mips", "sparc64",
]);
#[rustfmt::skip]
const SCAN_STATE: Shape = OneOf(&[
    "found", "clean", "pending", "failed", "unreadable", "outside_limits", "too_large",
    "undecided", "out_of_time",
]);

const PROCESS: Members = &[
    ("name", Text),
    ("name_is_cut", Bool),
    ("pid", Number),
    ("parent", Number),
    ("uid", Shape::Account),
    ("command", Text),
    ("path", Text),
    ("deleted", Bool),
    ("sha256", SHA256),
    ("parent_name", Text),
    ("parent_name_is_cut", Bool),
    ("started_at", Text),
    ("container", Text),
    ("deleted_libraries", List(&Text)),
];
const LISTENER: Members =
    &[("port", Number), ("address", ADDRESS), ("protocol", OneOf(&["tcp", "udp"]))];
const CONNECTION: Members = &[
    ("remote_address", ADDRESS),
    ("remote_port", Number),
    ("local_address", ADDRESS),
    ("local_port", Number),
];
const SOCKET: Members = &[
    ("remote_address", ADDRESS),
    ("remote_port", Number),
    ("local_address", ADDRESS),
    ("local_port", Number),
    ("protocol", PROTOCOL),
    ("state", OneOf(&["listening", "established", "connecting", "closing", "open"])),
    ("pid", Number),
    ("uid", Shape::Account),
    ("name", Text),
    ("name_is_cut", Bool),
    ("path", Text),
];
const LOCAL_SOCKET: Members = &[
    ("name", Text),
    ("name_is_cut", Bool),
    ("protocol", OneOf(&LOCAL_PROTOCOLS)),
    ("pid", Number),
    ("uid", Shape::Account),
    ("path", Text),
];
const USER: Members = &[
    ("name", Text),
    ("uid", Shape::Account),
    ("gid", Number),
    ("home", Text),
    ("shell", Text),
    ("groups", List(&Text)),
];
const AUTOSTART: Members = &[
    ("name", Text),
    (
        "kind",
        OneOf(&[
            "unit",
            "cron",
            "init",
            "desktop",
            "generator",
            "environment",
            "service",
            "driver",
            "run_key",
        ]),
    ),
    ("source", Text),
    ("command", Text),
    ("user", Text),
    ("schedule", Text),
    ("enabled", Bool),
];
const LIBRARY: Members =
    &[("name", Text), ("version", Text), ("ecosystem", OneOf(&Ecosystem::NAMES)), ("path", Text)];
const SYSTEM_PACKAGE: Members = &[
    ("name", Text),
    ("version", Text),
    ("ecosystem", Text),
    ("manager", Text),
    ("epoch", OneOf(&["unknown"])),
    ("path", Text),
];
const LIBRARY_SCAN: Members = &[
    ("state", OneOf(&["pending", "complete", "partial", "failed"])),
    ("reason", Text),
    ("covers", Text),
];
const SSH_KEY: Members = &[("fingerprint", FINGERPRINT), ("user", Text), ("path", Text)];
const SEEN_PROCESS: Members = &[
    ("name", Text),
    ("name_is_cut", Bool),
    ("parent_name", Text),
    ("parent_name_is_cut", Bool),
    ("uid", Shape::Account),
    ("command", Text),
    ("path", Text),
    ("sha256", SHA256),
    ("first_seen", Text),
    ("last_seen", Text),
    ("times", Number),
];
const SEEN_CONNECTION: Members = &[
    ("remote_address", ADDRESS),
    ("remote_port", Number),
    ("local_port", Number),
    ("protocol", SEEN_PROTOCOL),
    ("direction", OneOf(&["outbound", "inbound"])),
    ("first_seen", Text),
    ("last_seen", Text),
    ("times", Number),
];
const SEEN_DOMAIN: Members =
    &[("name", Text), ("first_seen", Text), ("last_seen", Text), ("times", Number)];
const SEEN: Members = &[
    ("processes", List(&Record(SEEN_PROCESS))),
    ("connections", List(&Record(SEEN_CONNECTION))),
    ("domains", List(&Record(SEEN_DOMAIN))),
];

/// The shape of a fact or a label.
pub fn of(name: &str) -> Shape {
    match name {
        "host" | "store" | "region" | "hostname" | "booted_at" => Text,
        "kernel" | "kernel_upstream" | "kernel_revision" => Text,
        "os" => Record(&[("id", Text), ("version", Text), ("name", Text)]),
        "arch" => ARCH,
        "packages" | "source_packages" | "fact_gaps" => Map(&Text),
        "newer_packages" | "newer_source_packages" => Map(&List(&Text)),
        "package_manager" => MANAGER,
        "other_packages" => {
            List(&Record(&[("name", Text), ("version", Text), ("manager", MANAGER)]))
        }
        "processes" => List(&Record(PROCESS)),
        "ports" => List(&Number),
        "listeners" => List(&Record(LISTENER)),
        "connections" => List(&Record(CONNECTION)),
        "sockets" => List(&Record(SOCKET)),
        "local_sockets" => List(&Record(LOCAL_SOCKET)),
        "local_users" => List(&Record(USER)),
        "autostarts" => List(&Record(AUTOSTART)),
        "libraries" => List(&Record(LIBRARY)),
        "library_scan" => Record(LIBRARY_SCAN),
        "system_packages" => List(&Record(SYSTEM_PACKAGE)),
        "ssh_keys" => List(&Record(SSH_KEY)),
        "preloads" | "kernel_modules" | "sudoers" => List(&Text),
        "seen" => Record(SEEN),
        "osquery" => Map(&List(&Map(&Column))),
        "signature_files" => List(&Record(&[("rule", Text), ("path", Text)])),
        "signature_sources" => List(&OneOf(&["suricata", "yara"])),
        "indicators" => Map(&Bool),
        "indicator_scans" => {
            Map(&Record(&[("state", SCAN_STATE), ("rule", Text), ("path", Text), ("covers", Text)]))
        }
        _ => Any,
    }
}

/// The first member or value in `value` that `shape` does not allow for.
pub fn undeclared(shape: Shape, value: Value<'_>) -> Option<String> {
    let text = value.text().map(String::from_utf8_lossy);
    let is_allowed = match (shape, value) {
        (Any | Column, _) | (_, Value::Null) | (Bool, Value::Bool(_)) => true,
        (Number | Shape::Account, Value::Int(_) | Value::Uint(_)) => true,
        (Shape::Account, _) => text.as_deref().is_some_and(is_sid),
        (Text, _) => text.is_some(),
        (OneOf(all), _) => text.as_deref().is_some_and(|it| all.contains(&it)),
        (Such(passes, _), _) => text.as_deref().is_some_and(passes),
        (List(item), Value::List(list)) => {
            return list.items().find_map(|it| undeclared(*item, it));
        }
        (Map(_) | Record(_), Value::Map(value::Map::Packed(map))) => {
            return (0..map.len()).map(|at| map.entry(at)).find_map(|(key, value)| {
                let key = String::from_utf8_lossy(key);
                let Some(member) = shape.member(&key) else { return Some(key.into()) };
                Some(format!("{key}: {}", undeclared(member, value)?))
            });
        }
        _ => false,
    };
    (!is_allowed).then(|| text.map_or(value.kind().name().into(), String::from))
}

pub fn is_sid(text: &str) -> bool {
    text.starts_with(['S', 's']) && text[1..].starts_with('-')
}

impl Shape {
    /// `None` if no host has such a member.
    pub fn member(self, key: &str) -> Option<Self> {
        match self {
            Any | Column => Some(Any),
            Map(value) => Some(*value),
            Record(members) => members.iter().find(|it| it.0 == key).map(|it| it.1),
            _ => None,
        }
    }
}
