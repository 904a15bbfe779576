//! The HTTP proxy through which a client reaches the queriers.

use std::env;
use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use ureq::{Proxy, ProxyProtocol};

const MAX_REPLY_BYTES: usize = 16 << 10;

/// The `configured` proxy, or else the one in `HTTPS_PROXY`, for all hosts but those in `NO_PROXY`.
pub fn choose(configured: Option<&str>) -> Result<Option<Proxy>> {
    let var = |names: [&str; 2]| {
        names.into_iter().filter_map(|it| env::var(it).ok()).find(|it| !it.is_empty())
    };
    match (configured, var(["HTTPS_PROXY", "https_proxy"])) {
        (Some(url), _) => parse(url, "").context("cannot use `proxy`").map(Some),
        (None, Some(url)) => {
            let exempt = var(["NO_PROXY", "no_proxy"]).unwrap_or_default();
            parse(&url, &exempt).context("cannot use HTTPS_PROXY").map(Some)
        }
        (None, None) => Ok(None),
    }
}

/// The URL may hold a password, so no error repeats it.
fn parse(url: &str, exempt: &str) -> Result<Proxy> {
    let given = Proxy::new(url).ok().filter(|it| it.protocol() == ProxyProtocol::Http);
    let given = given.context("write it as http://[USER:PASSWORD@]HOST:PORT")?;
    let mut proxy = Proxy::builder(ProxyProtocol::Http).host(given.host()).port(given.port());
    if let Some(user) = given.username() {
        proxy = proxy.username(user).password(given.password().unwrap_or_default());
    }
    let exempt = exempt.split(',').map(str::trim).filter(|it| !it.is_empty());
    Ok(exempt.fold(proxy, |proxy, it| proxy.no_proxy(it)).build()?)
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

    #[test]
    fn a_proxy_keeps_its_password_and_its_exemptions_and_no_error_shows_the_password() {
        let proxy =
            parse("http://till:s%40cret@proxy.example:3128", "q1.example, .inside").unwrap();
        assert_eq!((proxy.port(), proxy.password()), (3128, Some("s@cret")));
        let is_exempt = |url: &str| proxy.is_no_proxy(&url.parse().unwrap());
        let urls = ["https://q1.example", "https://q2.inside:7000", "https://q3.example"];
        assert_eq!(urls.map(is_exempt), [true, true, false]);
        let error = parse("socks5://till:secret@proxy.example", "").unwrap_err();
        assert!(!format!("{error:#}").contains("secret"));
    }
}
