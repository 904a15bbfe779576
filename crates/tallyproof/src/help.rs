//! The first page of `--help`. clap has no headings for commands, so this lists them itself.

use std::fmt::Write;

use clap::Command;

/// Every command that is not hidden, under who uses it.
pub const GROUPS: [(&str, &[&str]); 5] = [
    (
        "For analysts",
        &[
            "ask",
            "watch",
            "hunt",
            "stack",
            "answer",
            "report",
            "verify",
            "monitor",
            "advisory",
            "list",
            "indicator",
            "follow",
        ],
    ),
    (
        "For operators",
        &["init", "host", "store", "relay", "querier", "settings", "keys", "ledger", "restore"],
    ),
    ("For those who grant access", &["token", "session", "sensitive", "audit"]),
    ("On the fleet's machines", &["enrol", "agent", "facts"]),
    ("For packagers and programmers", &["openapi", "completions", "man-pages"]),
];

pub fn grouped(program: Command) -> Command {
    let (heading, literal) =
        (program.get_styles().get_header(), program.get_styles().get_literal());
    let mut page = String::from("{about-with-newline}\n{usage-heading} {usage}\n");
    for (group, names) in GROUPS {
        _ = writeln!(page, "\n{heading}{group}:{heading:#}");
        for name in names {
            let about = program.find_subcommand(name).and_then(Command::get_about);
            _ = writeln!(
                page,
                "  {literal}{name:13}{literal:#}{}",
                about.cloned().unwrap_or_default()
            );
        }
    }
    _ = write!(
        page,
        "\n{heading}Options:{heading:#}\n{{options}}\n\n`tallyproof help COMMAND` lists a command's verbs and options."
    );
    program.help_template(page)
}
