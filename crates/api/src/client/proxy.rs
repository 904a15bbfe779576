//! The HTTP proxy through which a client reaches the queriers.

use std::env;
use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use ureq::{Proxy, ProxyBuilder, ProxyProtocol};

const MAX_REPLY_BYTES: usize = 16 << 10;

/// A proxy that the environment names is on another machine as a rule, where these mean something else.
const LOOPBACK: [&str; 3] = ["localhost", "127.*", "::1"];

/// The `configured` proxy, or else the one in `HTTPS_PROXY`, for reaching these queriers.
pub fn choose(configured: Option<&str>, urls: &[String]) -> Result<Option<Proxy>> {
    let var = |names: [&str; 2]| {
        names.into_iter().filter_map(|it| env::var(it).ok()).find(|it| !it.is_empty())
    };
    match (configured, var(["HTTPS_PROXY", "https_proxy"])) {
        (Some(url), _) => Ok(Some(parse(url).context("cannot use `proxy`")?.build()?)),
        (None, Some(url)) => {
            let exempt = var(["NO_PROXY", "no_proxy"]).unwrap_or_default();
            from_environment(&url, &exempt, urls).context("cannot use HTTPS_PROXY")
        }
        (None, None) => Ok(None),
    }
}

/// Loopback and the `exempt` hosts bypass it. If all the queriers do, it may be of any kind.
fn from_environment(url: &str, exempt: &str, queriers: &[String]) -> Result<Option<Proxy>> {
    let exempting = |proxy: ProxyBuilder| {
        let names = exempt.split(',').map(str::trim).filter(|it| !it.is_empty());
        // As for curl, a domain stands for the hosts within it too.
        let names = names.chain(LOOPBACK).flat_map(|it| [it.into(), format!(".{it}")]);
        names.fold(proxy, |proxy, it| proxy.no_proxy(&it)).build()
    };
    let any = exempting(Proxy::builder(ProxyProtocol::Http))?;
    if queriers.iter().all(|it| it.parse().is_ok_and(|it| any.is_no_proxy(&it))) {
        return Ok(None);
    }
    Ok(Some(exempting(parse(url)?)?))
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
pub fn connect_through(proxy: &Proxy, stream: &mut TcpStream, target: &str) -> Result<()> {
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
