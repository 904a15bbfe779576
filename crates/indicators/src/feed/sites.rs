//! Sites on which one page is no sign of anything, since hosts record no link's path.

use std::collections::HashSet;
use std::sync::LazyLock;

use regex::Regex;

use super::regex;

/// Anyone can put a page on these and their subdomains, and most hosts visit some of them.
const SHARED: &str = "github.com githubusercontent.com gitlab.com bitbucket.org google.com \
    dropbox.com dropboxusercontent.com dropboxapi.com live.com 1drv.ms microsoft.com discord.com \
    discordapp.com t.me telegram.org pastebin.com twitter.com x.com t.co facebook.com youtube.com \
    bit.ly tinyurl.com mega.nz mediafire.com archive.org steamcommunity.com linkedin.com lnkd.in \
    bsky.app infosec.exchange mastodon.social reddit.com instagram.com youtu.be stackoverflow.com \
    npmjs.com npmjs.org pypi.org pythonhosted.org rubygems.org crates.io maven.org nuget.org \
    golang.org docker.io docker.com ghcr.io quay.io gcr.io public.ecr.aws registry.k8s.io aka.ms";
/// Reports link to these for their sources.
const PUBLISHERS: &str = "virustotal.com mitre.org cisa.gov nist.gov ncsc.gov.uk abuse.ch urlscan.io \
    alienvault.com talosintelligence.com welivesecurity.com sophos.com paloaltonetworks.com \
    securelist.com mandiant.com crowdstrike.com trendmicro.com amnesty.org wikipedia.org eset.com \
    volexity.com avast.io proofpoint.com sentinelone.com checkpoint.com fortinet.com zscaler.com \
    bleepingcomputer.com thehackernews.com sans.edu malware-traffic-analysis.net any.run tria.ge \
    hybrid-analysis.com joesandbox.com cve.org gendigital.com malpedia.caad.fkie.fraunhofer.de \
    w3.org";

/// Stores of files. A subdomain of one is a single customer's.
static STORES: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        r"^(?:(?:storage|firebasestorage|www)\.googleapis|s3(?:\.dualstack)?(?:[.-][a-z]{2}(?:-[a-z]+)+-[0-9])?\.amazonaws)\.com$",
    )
});

type Sites = LazyLock<HashSet<&'static str>>;

pub fn is_shared(domain: &str) -> bool {
    static SITES: Sites = LazyLock::new(|| SHARED.split_whitespace().collect());
    is_within(domain, &SITES) || STORES.is_match(domain)
}

pub fn is_a_publishers(domain: &str) -> bool {
    static SITES: Sites = LazyLock::new(|| PUBLISHERS.split_whitespace().collect());
    is_within(domain, &SITES)
}

pub fn is_well_known(domain: &str) -> bool {
    is_shared(domain) || is_a_publishers(domain)
}

fn is_within(domain: &str, sites: &Sites) -> bool {
    let parents = domain.match_indices('.').map(|it| &domain[it.0 + 1..]);
    parents.chain([domain]).any(|it| sites.contains(it))
}
