//! The costliest questions that we know how to write, and a host large enough to feed them.

use serde_json::{Map, Value, json};
use tallyproof_question::Host;

/// A busy server: 3,000 packages, 1,000 processes, and some awkward JSON from a drop directory.
pub fn large_host() -> Host {
    let package = |index| (format!("libexample-common-{index}"), json!("1:2.36.1-8+deb12u1"));
    let process = |index| json!({"name": format!("worker-{index}"), "pid": index});
    let facts = json!({
        "p": Map::from_iter((0..3_000).map(package)),
        "processes": Value::from_iter((0..1_000).map(process)),
        "n": Value::from_iter(0..50_000),
        "s": "ab".repeat(100_000),
        "k": "a".repeat(1_000),
        "os": {"id": "windows"},
        "packages": {"a": "1:2.36.0.0-rc1+dfsg-8", "b": "1.0_rc1-r0"},
        "t": ["1[.]2(.)3[.]*", "1:2:3:4:5:6:7:8:9", "1.2.3.4:5", "cve 2031.1000.", "c:/É/é.", "a[.]b(.)", ""],
    });
    Host::new("big", "s1", "west", facts.as_object().cloned().unwrap_or_default())
}

/// Costly whatever the facts.
pub fn refused() -> Vec<String> {
    let ten = "[0,1,2,3,4,5,6,7,8,9]";
    vec![
        format!("size(['x']{}[0]) > 0", ".map(x, x+x+x+x)".repeat(13)),
        format!("size([[1]]{}[0]) > 0", ".map(x, x+x)".repeat(60)),
        format!("{}true{}", format!("{ten}.all(x,").repeat(6), ")".repeat(6)),
        format!("{}true{}", "p.all(x,".repeat(5), ")".repeat(5)),
        format!("{}true{}", "[1].all(x,".repeat(60), ")".repeat(60)),
        format!("{}1{}", "[".repeat(380), "]".repeat(380)),
        format!("{}1", "-1-".repeat(250)),
        format!("a{}", ".a".repeat(380)),
        "[{a?".repeat(190),
        "s.matches('((a{100}){100}){100}')".into(),
        "s.matches('(((){1000}){1000}){1000}x{9999}')".into(),
        format!("s.matches('{}a{}')", "(".repeat(300), ")".repeat(300)),
        format!(r"s.matches(r'(?iu){}')", r"[\x00-\x{10FFFF}]".repeat(40)),
    ]
}

/// Cheap on a small host, but not on [`large_host`].
pub fn over_budget() -> Vec<String> {
    let in_two_loops = [
        "true",
        "missing || true",
        "p[b] != ''",
        "!('z' in p)",
        "a + b != ''",
        "size([a, b, a, b]) > 0",
        "size({a: 1, 1: 2, 2: 3, 3: 4}) > 0",
        "!b.contains('common-x')",
        "size(b.split('-')) > 0",
        "b.upperAscii() != ''",
        "version(p[b]) < '1:2.36.1-8+deb12u2'",
        "!b.matches('x$')",
        "!b.matches('[a-z].{30}x')",
        "string(1e300) != ''",
        "int(b) == 1 || true",
        "duration('1h1m1s1ms1us1ns') != null",
    ];
    let mut questions: Vec<_> =
        in_two_loops.iter().map(|body| format!("p.all(a, p.all(b, {body}))")).collect();
    let in_one_loop = [
        "timestamp('2026-01-01T00:00:00Z').getDate('-03:00') > 0",
        "!(-1 in n)",
        "!(packages.a in ['2.0-rc1', '3.x', '2+ds', '2.0.0'])",
        "!(packages.b in ['1', '1.0', '1.0a', '1.0-r2', '1.0_p1', '1.0.1'])",
        "!t.exists(x, x.contains('c') && x.contains('::1') || x.contains('cve-1'))",
        "!s.contains('abababababababababababababababababababaa')",
        "!s.contains('c:/é')",
        "!('a[.]b' in p) && !('::1' in p)",
        "!processes.exists(x, x.name.contains('é') || x.name == 'é')",
        "p == p",
        "processes == processes",
        "size(n + n) > 0",
        "size(n.map(x, x)) > 0",
        "s + s != ''",
        "size(s) > 0",
        "size(s.split('a')) > 0",
        "!s.contains('abababababababababababababababababababababababbab')",
        "!s.matches('(a|b)*c')",
        "!k.matches('(a?){30}a.{20}b')",
    ];
    let spellings =
        ["'9.9.9.9'", "'::9'", "'CVE-2032-1000'", "'00:00:00:00:00:00'", "'a.com'", "'c:/é/é'"];
    let unlike = |it| format!("n.all(i, {})", vec![format!("!({it} in t)"); 8].join("&&"));
    questions.extend(spellings.map(unlike));
    questions.extend(in_one_loop.iter().map(|body| format!("n.all(i, {body})")));
    let many_patterns = vec!["!k.matches('a[ab]{9}(|c){9}d')"; 21].join("&&");
    questions.push(format!("n.all(i, {many_patterns})"));
    questions.push(r"n.all(i, !k.matches(r'(\b|a|[b-y]z){200}\B.{9}0'))".into());
    questions.push("n.all(i, !k.matches('[acegikmoqsuwy02468ACEGIKMOQSUWY]{100}x'))".into());
    questions.push(format!("[1]{}.all(x, x == x)", ".map(x, [x,x,x,x])".repeat(30)));
    questions
}
