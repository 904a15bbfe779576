"""The questions that we ask, and what they mean, without CEL. Each is some tests joined by `&&`."""

import functools
import hashlib
import json
import re

MATCH, NO_MATCH, ERROR = "match", "no_match", "error"
LABELS = "host", "store", "region"

# Values of the fact `label`, which a JSON library, a cut at 64 bytes or a spreadsheet might trip over.
HOSTILE_VALUES = [
    {"a": 1, "$serde_json::private::RawValue": 1},
    [{"a": 1, "$serde_json::private::Number": "x"}],
    "$serde_json::private::RawValue",
    "é" * 40,
    "x" * 62,
    "x" * 63,
    list(range(40)),
    'a "quote", a \\ and a\nnew line',
    "\0\x1b[2J\u2028\u202e",
    "=1+1",
    "</script>",
    "",
    [[[[[[[[{}]]]]]]]],
    -(2**63),
    0.1,
    True,
]

# Each is true of every host, and takes much of one host's budget to work out.
NINE = "[1,2,3,4,5,6,7,8,9]"
COSTLY = [
    f"!{NINE}.exists(a, {NINE}.exists(b, host.matches('(.?){{100}}!')))",
    f"{NINE}.all(a, {NINE}.all(b, host != string(a * b)))",
    "[host]" + ".map(x, [x,x,x,x])" * 10 + ".all(x, x == x)",
]
OVER_BUDGET = COSTLY[0], COSTLY[2]
HAS_LOG4SHELL = 'libraries.exists(l, l.name == "log4j-core" ? l.version < "2.17.1" : false)'


def needs_a_scan(where):
    return "indicators" in where or "libraries" in where


def version(text):
    return [int(part) for part in text.split(".")]


# A pattern, and the test that it stands for. A test raises KeyError if the host lacks the fact.
TESTS = [
    (r"true", lambda facts: True),
    (r'(\w+) == "([^"]*)"', lambda facts, name, text: facts[name] == text),
    (r'(\w+) != "([^"]*)"', lambda facts, name, text: facts[name] != text),
    (r"(\w+) in (\[.*\])", lambda facts, name, texts: facts[name] in json.loads(texts)),
    (r"(\w+) < (\d+)", lambda facts, name, number: facts[name] < int(number)),
    (r"ticket % (\d+) == (\d+)", lambda facts, divisor, rest: facts["ticket"] % int(divisor) == int(rest)),
    (r'version\(patch\) < "([\d.]+)"', lambda facts, than: version(facts["patch"]) < version(than)),
    (r'"([^"]*)" in alerts', lambda facts, alert: alert in facts["alerts"]),
    (r'alerts\.exists\(a, a == "([^"]*)"\)', lambda facts, alert: alert in facts["alerts"]),
    (r"size\(alerts\) > 0", lambda facts: bool(facts["alerts"])),
    (r'indicators\["[\w-]+"\]', lambda facts: facts["infected"]),
    (re.escape(HAS_LOG4SHELL), lambda facts: facts["log4shell"]),
    (r"ticket in lists\.(\w+)", lambda facts, name: str(facts["ticket"]) in facts["lists"][name]),
    ("|".join(map(re.escape, COSTLY)), lambda facts: True),
]
GROUPS = {name: lambda facts, name=name: facts[name] for name in ("store", "region", "role", "patch", "scanner", "pin")}
GROUPS["disk_free / 25"] = lambda facts: facts["disk_free"] // 25
GROUPS["ticket"] = lambda facts: facts["ticket"]
HOSTILE_GROUPS = {
    "label": lambda facts: facts["label"],
    '{"a": region, "$serde_json::private::RawValue": 1}': lambda facts: {
        "a": facts["region"],
        "$serde_json::private::RawValue": 1,
    },
}


@functools.cache
def parse(where):
    """Each test of the question, with its arguments. None if it is not one of ours."""
    found = [
        next(((test, match.groups()) for pattern, test in TESTS if (match := re.fullmatch(pattern, text))), None)
        for text in where.split(" && ")
    ]
    return found if all(found) else None


def verdict(where, facts):
    """`false && failure` is false, in either order."""
    result = MATCH
    for test, arguments in parse(where):
        try:
            if not test(facts, *arguments):
                return NO_MATCH
        except KeyError:
            result = ERROR
    return result


def greatest_age(where, group_by):
    """What docs/questions.md gives for the facts that a question reads."""
    reads_only_labels = all(
        text.split()[0] in (*LABELS, "true") or text.startswith('{"a": region')
        for text in [*where.split(" && "), group_by or "true"]
    )
    return 3600 if needs_a_scan(where) else 0 if reads_only_labels else 10


def group_value(group_by, facts):
    """As a group gives it: JSON, or empty if `group_by` fails."""
    try:
        if group_by in HOSTILE_GROUPS:
            return as_shown(compact(HOSTILE_GROUPS[group_by](facts)))
        return json.dumps(GROUPS[group_by](facts))
    except KeyError:
        return ""


def compact(value):
    return json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False)


def as_shown(text):
    """The group of a hostile value, from its JSON. One that was cut is shown as a string."""
    is_string = text.startswith('"')
    whole = (json.loads(text) if is_string else text).encode()
    if len(whole) > 1024:
        return "cut " + whole[:1024].decode(errors="ignore") + hashlib.sha256(whole).hexdigest()[:32]
    return "cut " + text if not is_string and re.search(r'"\$serde_json::private::\w+":', text) else text


def value_as_saved(group_by: str, saved: str) -> str:
    """From one of the `values` in evidence."""
    kind, text = saved[0], saved[2:]
    if kind in "SJf":
        return text and "cut " + text
    value = text if kind == "s" else json.loads(text)
    return as_shown(compact(value)) if group_by in HOSTILE_GROUPS else json.dumps(value)


def value_of_group(group_by, group):
    if group.get("failed"):
        return ""
    if group_by in HOSTILE_GROUPS:
        return "cut " + group["value"] + group.get("digest", "") if group.get("cut") else compact(group["value"])
    return json.dumps(group["value"])


def is_too_costly(where):
    """Whether it runs out of steps, on a host that no earlier test rules out."""
    return any(test in where for test in OVER_BUDGET)


def draw(rng, fleet):
    """The body of a random request."""
    store = rng.choice(list(fleet.stores))
    where = rng.choice(
        [
            "true",
            'patch == "7.2"',
            'patch == "7.2" && "worm" in alerts',
            '"worm" in alerts',
            'alerts.exists(a, a == "worm")',
            "size(alerts) > 0",
            'version(patch) < "7.10" && role == "pos"',
            'role in ["kiosk", "server"]',
            f"disk_free < {rng.choice([5, 30, 80])}",
            f"ticket < {rng.randrange(1000)}",
            f"ticket % 2 == {rng.randrange(2)}",
            f"ticket % 3 == {rng.randrange(3)}",
            f'store == "{store}" && ticket % 2 == 0',
            f'region == "{fleet.stores[store]["region"]}" && role != "pos"',
            f'host == "{rng.choice(fleet.hosts).name}"',
            'scanner == "clean" && role == "pos"',
            rng.choice(
                ['lease == "held"', 'role == "server" && lease != "held"', f'store == "{store}" && no_such_fact == "x"']
            ),
        ]
    )
    body = {"where": where}
    if rng.random() < 0.2:
        body["group_by"] = rng.choice([name for name in GROUPS if name not in ("pin", "ticket")])
    if rng.random() < 0.2:
        body["timeout_ms"] = rng.choice([1, 500, 1000, 2000, 3000, 60_000])
    return body


def about_hosts(rng, names):
    """A question whose scope is just these hosts."""
    scope = f'host == "{names[0]}"' if len(names) == 1 else f"host in {json.dumps(names)}"
    return f"{scope} && " + rng.choice(["ticket % 2 == 0", "ticket % 2 == 1", "size(alerts) > 0", 'scanner == "clean"'])


def draw_bad(rng):
    """A request that must be refused."""
    loops = "".join(f"alerts.exists({name}, " for name in "abcdefg") + "a == g" + ")" * 7
    return rng.choice(
        [
            {"where": "patch =="},
            {"where": ""},
            {"where": f'patch == "{"x" * 800}"'},
            {"where": loops},
            {"where": "[" * 200 + "]" * 200 + " == []"},
            {"where": "true", "group_by": "patch +"},
        ]
    )
