//! The oldest release of the agent whose no to a question can be believed.
//!
//! An older agent may lack a fact's new members or values, miss what a later reader finds, or compare
//! by earlier rules. It cannot know that, so the queriers take its no for a failure.

use tallyproof_question::Question;

use crate::KNOWN;

/// Major, minor and patch.
pub type Release = [u32; 3];

const ANY: Release = [0, 0, 0];
const V0_3_0: Release = [0, 3, 0];
const V0_3_1: Release = [0, 3, 1];

/// The last release whose changes are in the tables below. Any later one believes no older agent about
/// any fact, until its own changes have been entered and this is raised.
const ENTERED_UP_TO: Release = V0_3_1;

/// When each built-in fact last gained something, or was last compared by other rules. One that is not
/// here counts as new.
const FACTS: [(Release, &str); 3] = [
    (ANY, "arch hostname package_manager signature_sources"),
    (
        V0_3_0,
        "autostarts connections indicator_scans indicators kernel kernel_modules kernel_revision \
         kernel_upstream listeners local_sockets local_users newer_packages os other_packages packages \
         ports preloads processes signature_files sockets sudoers",
    ),
    (
        V0_3_1,
        "booted_at fact_gaps libraries library_scan newer_source_packages osquery seen \
         signatures source_packages ssh_keys system_packages",
    ),
];

/// The members that changed later than the rest of their facts.
const MEMBERS: [(Release, &str); 1] = [(V0_3_1, "processes.started_at")];

/// The same for functions, on any fact. One that an agent lacks fails by itself.
const FUNCTIONS: [(Release, &str); 1] = [(V0_3_0, "version")];

/// The same for domains, in any fact.
const DOMAINS: Release = V0_3_1;

/// What a program of this build calls itself.
pub fn own_release() -> Release {
    release(env!("CARGO_PKG_VERSION"))
}

/// A part that is no number counts as 0, so an agent is never taken for a later one than it is.
pub fn release(version: &str) -> Release {
    let mut parts = version.split('.').map(|it| it.parse().unwrap_or(0));
    [(); 3].map(|()| parts.next().unwrap_or(0))
}

pub fn oldest_reader(question: &Question) -> Release {
    oldest_reader_at(own_release(), question)
}

fn oldest_reader_at(own: Release, question: &Question) -> Release {
    if own > ENTERED_UP_TO && question.reads_facts() {
        return own;
    }
    let of_fact = |fact| match FACTS.iter().find(|it| it.1.split(' ').any(|name| name == fact)) {
        Some(&(since, _)) => since,
        None if KNOWN.iter().any(|it| it.0 == fact) => own,
        None => ANY,
    };
    let of_functions = FUNCTIONS.iter().filter(|it| question.calls(it.1)).map(|it| it.0);
    let of_members = MEMBERS.iter().filter(|it| question.reads(it.1)).map(|it| it.0);
    question
        .facts()
        .map(of_fact)
        .chain(of_members)
        .chain(of_functions)
        .chain(question.compares_domains().then_some(DOMAINS))
        .max()
        .unwrap_or(ANY)
        .min(own)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn oldest(own: Release, expression: &str) -> Release {
        oldest_reader_at(own, &Question::compile(expression).unwrap())
    }

    #[test]
    fn a_question_needs_the_latest_release_that_changed_anything_in_it() {
        for (expression, needed) in [
            ("role == 'pos' && arch == 'x86_64' && store == 's1'", ANY),
            ("role == 'pos' && os.version == '9'", V0_3_0),
            ("tills.exists(t, version(t.patch) > '7.2')", V0_3_0),
            ("processes.exists(p, p.name == 'nc')", V0_3_0),
            ("processes.exists(p, p.started_at > '2027-01-01T00:00:00Z')", V0_3_1),
            ("hostname == 'till-7'", ANY),
            ("host == 'a.example.com' && file.endsWith('.exe')", ANY),
            ("hostname == '*.pos.example.com'", V0_3_1),
            ("dns_queries.exists(d, d in ['https://bad.com/gate.php'])", V0_3_1),
            ("mail.exists(m, m['sender_domain'].endsWith('.bad.com.'))", V0_3_1),
            ("peer == 'sklep.bücher.pl'", V0_3_1),
            ("'BASH' in packages || libraries.exists(l, l.name == 'h2')", V0_3_1),
        ] {
            assert_eq!(oldest(V0_3_1, expression), needed, "{expression}");
        }
    }

    #[test]
    fn a_release_whose_changes_nobody_entered_believes_no_older_agent_about_any_fact() {
        let later = [ENTERED_UP_TO[0] + 1, 0, 0];
        assert_eq!([oldest(later, "role == 'pos'"), oldest(later, "store == 's1'")], [later, ANY]);
    }

    #[test]
    fn the_table_has_this_release_and_each_built_in_fact_once() {
        let mut entered = Vec::from_iter(FACTS.iter().flat_map(|it| it.1.split(' ')));
        let mut known = KNOWN.map(|it| it.0);
        entered.sort_unstable();
        known.sort_unstable();
        assert_eq!(entered, known);
        assert!(own_release() <= ENTERED_UP_TO);
    }
}
