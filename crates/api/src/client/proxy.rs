//! The HTTP proxy through which a client reaches the queriers, and a querier the outside.

use std::env;
use std::io::{Read, Write};
use std::net::{IpAddr, TcpStream};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use ipnet::IpNet;
use ureq::http::Uri;
use ureq::{Proxy, ProxyBuilder, ProxyProtocol};

const MAX_REPLY_BYTES: usize = 16 << 10;

/// A proxy that the environment names is on another machine as a rule, where these mean something else.
const LOOPBACK: &str = "localhost,127.0.0.0/8,::1";

/// What `HTTPS_PROXY` and `NO_PROXY` say.
#[derive(Clone)]
pub struct FromEnvironment {
    /// It may hold a password.
    pub url: String,
    exempt: String,
}

impl FromEnvironment {
    /// `None` if no proxy is named.
    pub fn read() -> Option<Self> {
        let var = |names: [&str; 2]| {
            let value = names.into_iter().filter_map(env::var_os).find(|it| !it.is_empty())?;
            Some(value.to_string_lossy().into_owned())
        };
        let exempt = var(["NO_PROXY", "no_proxy"]).unwrap_or_default();
        Some(Self { url: var(["HTTPS_PROXY", "https_proxy"])?, exempt })
    }

    /// As for curl, a domain stands for the hosts within it too, and a range such as `10.0.0.0/8` for the
    /// hosts that are given by an address in it.
    pub fn exempts(&self, url: &Uri) -> bool {
        let entries = || self.exempt.split([',', ' ']).filter(|it| !it.is_empty());
        let address = |text: &str| text.trim_matches(['[', ']']).parse::<IpAddr>().ok();
        let range = |text: &str| text.parse::<IpNet>().ok().or_else(|| Some(address(text)?.into()));
        let is_in_range = |host: IpAddr| entries().filter_map(range).any(|it| it.contains(&host));
        let names = entries().flat_map(|it| [it.into(), format!(".{it}")]);
        let names = names.fold(Proxy::builder(ProxyProtocol::Http), |all, it| all.no_proxy(&it));
        url.host().and_then(address).is_some_and(is_in_range)
            || names.build().is_ok_and(|it| it.is_no_proxy(url))
    }

    /// Loopback bypasses it too. If all the `queriers` do, it may be of any kind.
    fn for_queriers(self, queriers: &[String]) -> Result<Option<Proxy>> {
        let rules = Self { exempt: format!("{LOOPBACK},{}", self.exempt), ..self };
        let urls = queriers.iter().filter_map(|it| it.parse::<Uri>().ok());
        let exempt = Vec::from_iter(urls.filter(|it| rules.exempts(it)));
        if exempt.len() == queriers.len() {
            return Ok(None);
        }
        let hosts = exempt.iter().filter_map(Uri::host);
        Ok(Some(hosts.fold(parse(&rules.url)?, ProxyBuilder::no_proxy).build()?))
    }
}

/// The `configured` proxy, or else the one in `HTTPS_PROXY`, for reaching just these queriers.
pub(super) fn choose(configured: Option<&str>, urls: &[String]) -> Result<Option<Proxy>> {
    match (configured, FromEnvironment::read()) {
        (Some(url), _) => Ok(Some(parse(url).context("cannot use `proxy`")?.build()?)),
        (None, Some(given)) => given.for_queriers(urls).context("cannot use HTTPS_PROXY"),
        (None, None) => Ok(None),
    }
}

/// The URL may hold a password, so no error repeats it.
fn parse(url: &str) -> Result<ProxyBuilder> {
    let given = Proxy::new(url).ok().filter(|it| it.protocol() == ProxyProtocol::Http);
    let given = given.context("write it as http://[USER:PASSWORD@]HOST:PORT")?;
    let proxy = Proxy::builder(ProxyProtocol::Http).host(given.host()).port(given.port());
    Ok(match given.username() {
        Some(user) => proxy.username(user).password(given.password().unwrap_or_default()),
        None => proxy,
    })
}

/// Has the proxy at the other end of `stream` connect it to `target`. `ureq` does this for requests, but
/// gives out no connection that can be read and written at once.
pub(super) fn connect_through(proxy: &Proxy, stream: &mut TcpStream, target: &str) -> Result<()> {
    let mut request = format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n");
    if let Some(user) = proxy.username() {
        let pair = format!("{user}:{}", proxy.password().unwrap_or_default());
        let pair = BASE64_STANDARD.encode(pair);
        request += &format!("Proxy-Authorization: Basic {pair}\r\n");
    }
    stream.write_all((request + "\r\n").as_bytes())?;
    let (mut reply, mut byte) = (Vec::new(), [0]);
    while !reply.ends_with(b"\r\n\r\n") {
        ensure!(reply.len() < MAX_REPLY_BYTES, "the proxy's reply is too long");
        stream.read_exact(&mut byte).context("no reply from the proxy")?;
        reply.extend(byte);
    }
    let reply = String::from_utf8_lossy(&reply);
    let status = reply.split_whitespace().nth(1).unwrap_or_default();
    ensure!(status.starts_with('2'), "the proxy refused, with HTTP status {status:.3}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOCKS: &str = "socks5://till:secret@proxy.example";

    fn from_environment(url: &str, exempt: &str, queriers: &[String]) -> Result<Option<Proxy>> {
        FromEnvironment { url: url.into(), exempt: exempt.into() }.for_queriers(queriers)
    }

    #[test]
    fn a_range_exempts_the_addresses_in_it_and_no_others() {
        let urls = ["10.9.8.7:7441", "[fd00::7]", "[2001:db8:0::1]", "11.0.0.1", "10.example"];
        let urls = urls.map(|it| format!("https://{it}"));
        let exempt = "10.0.0.0/8, fd00::/8,2001:db8::1,11.0.0.0/33";
        let proxy = from_environment("http://proxy.example:3128", exempt, &urls).unwrap().unwrap();
        let is_exempt = |url: &String| proxy.is_no_proxy(&url.parse().unwrap());
        assert_eq!(urls.each_ref().map(is_exempt), [true, true, true, false, false]);
    }

    #[test]
    fn a_proxy_keeps_its_password_and_its_exemptions_and_no_error_shows_the_password() {
        let urls = ["q1.example", "q2.inside:7000", "127.0.0.1:7441", "q3.example", "q4.outside"];
        let urls = urls.map(|it| format!("https://{it}"));
        let url = "http://till:s%40cret@proxy.example:3128";
        let proxy = from_environment(url, "q1.example, inside, side", &urls).unwrap().unwrap();
        assert_eq!((proxy.port(), proxy.password()), (3128, Some("s@cret")));
        let is_exempt = |url: &String| proxy.is_no_proxy(&url.parse().unwrap());
        assert_eq!(urls.each_ref().map(is_exempt), [true, true, true, false, false]);
        let error = from_environment(SOCKS, "", &urls).unwrap_err();
        assert!(!format!("{error:#}").contains("secret"));
    }

    #[test]
    fn queriers_on_loopback_are_reached_directly_whatever_proxy_the_environment_names() {
        let urls = ["localhost", "127.0.0.2", "[::1]"].map(|it| format!("https://{it}:7441"));
        for url in ["http://proxy.example:3128", SOCKS] {
            assert!(from_environment(url, "", &urls).unwrap().is_none());
        }
    }
}
