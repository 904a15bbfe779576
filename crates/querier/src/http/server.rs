//! The HTTPS server, with a bound on all that a client can make it hold.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use jiff::Timestamp;
use rustix::process::{Resource, getrlimit, setrlimit};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tallyproof_files as files;
use tallyproof_serving::config::QuerierConfig;
use tallyproof_serving::deadlines::REPLY_WITHIN;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio_rustls::TlsAcceptor;

use super::connections::{Connection, Connections};
use super::punctual::{WaitingSince, elsewhere};

/// The limit on a request's line and headers together. A larger request gets a 431.
const MAX_HEADER_BYTES: usize = 16 << 10;
/// All that a client may send before the TLS handshake is done. A browser's is about 2 KiB.
const MAX_HANDSHAKE_BYTES: u64 = 16 << 10;
/// What the kernel may queue for a client that does not read. Its default is megabytes.
const MAX_UNSENT_BYTES: u32 = 64 << 10;
/// A connection that takes none of its reply for this long is closed, which frees its caller's share.
const MAX_STALL: Duration = Duration::from_secs(60);
/// Connections that the kernel holds until we accept them. A store's hosts may all call at once.
const BACKLOG: u32 = 4096;
/// Once the server is told to stop, a request that is on its way has this long to arrive. A new
/// connection has yet to shake hands, and gets longer.
const LAST_REQUEST_WITHIN: Duration = Duration::from_millis(200);
const LAST_HANDSHAKE_WITHIN: Duration = Duration::from_secs(2);

pub struct Server {
    listener: TcpListener,
    tls: TlsAcceptor,
    threads: Threads,
    pub certificate_expiry: Option<Timestamp>,
}

/// No handler runs on either. See [`super::punctual`].
#[derive(Clone)]
pub struct Threads {
    pub connections: Handle,
    pub handshakes: Handle,
}

impl Server {
    pub fn bind(config: &QuerierConfig, threads: Threads) -> Result<Self> {
        // Raise the open-file limit. At the usual 1,024, connections would leave no files for the
        // ledger.
        let mut files = getrlimit(Resource::Nofile);
        files.current = files.maximum;
        setrlimit(Resource::Nofile, files).ok();
        let (tls, certificate_expiry) = tls(config)?;
        let connections = threads.connections.clone();
        let _entered = connections.enter();
        let listener = listen(config.listen_https)
            .with_context(|| format!("cannot listen on {}", config.listen_https))?;
        Ok(Self { listener, tls, threads, certificate_expiry })
    }

    /// Serves until `stop` resolves, and then finishes the requests in flight.
    pub async fn serve<T>(
        self,
        router: Router,
        connections: &Connections,
        stop: impl Future<Output = T>,
    ) -> T {
        let threads = self.threads.connections.clone();
        let mut serving = pin!(self.accept(router, connections, stop));
        // A socket or a task belongs to the runtime within which it was made.
        poll_fn(|context| {
            let _entered = threads.enter();
            serving.as_mut().poll(context)
        })
        .await
    }

    async fn accept<T>(
        self,
        router: Router,
        connections: &Connections,
        stop: impl Future<Output = T>,
    ) -> T {
        let (stopping, mut stop) = (watch::Sender::new(()), pin!(stop));
        let start = |(socket, peer): (TcpStream, SocketAddr)| {
            let connection = Arc::new(connections.accept(peer.ip()));
            let tls = (self.tls.clone(), self.threads.handshakes.clone());
            let (router, stopping) = (router.clone(), stopping.subscribe());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = connection.must_close() => {}
                    _ = serve_requests(socket, tls, router, &connection, stopping) => {}
                }
            });
        };
        let outcome = loop {
            let accepted = tokio::select! {
                outcome = &mut stop => break outcome,
                accepted = self.listener.accept() => accepted,
            };
            if let Err(error) = accepted.map(start) {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        waiting(self.listener).for_each(start);
        tracing::info!("stopping, once the questions in flight are answered");
        stopping.send_replace(());
        let longest = LAST_HANDSHAKE_WITHIN + LAST_REQUEST_WITHIN + REPLY_WITHIN;
        tokio::time::timeout(longest, stopping.closed()).await.ok();
        outcome
    }
}

/// Serves one connection. Each request carries its [`Connection`], so that the credential check can
/// mark it as authenticated.
async fn serve_requests(
    socket: TcpStream,
    (tls, handshakes): (TlsAcceptor, Handle),
    router: Router,
    connection: &Arc<Connection>,
    mut stopping: watch::Receiver<()>,
) -> Result<()> {
    let accepted = Instant::now();
    socket.set_nodelay(true)?;
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES).ok();
    socket2::SockRef::from(&socket).set_tcp_user_timeout(Some(MAX_STALL)).ok();
    // A tunnel's few segments would wait twice as long after each loss. See journal/tunnels.md.
    socket2::SockRef::from(&socket).set_tcp_thin_linear_timeouts(true).ok();
    let (reader, writer) = socket.into_split();
    let requested = Notify::new();
    let mut stopped = pin!(async {
        stopping.changed().await.ok();
        tokio::time::timeout(LAST_HANDSHAKE_WITHIN, requested.notified()).await.ok();
        tokio::time::sleep(LAST_REQUEST_WITHIN).await;
    });
    let handshake = tls.accept(tokio::io::join(reader.take(MAX_HANDSHAKE_BYTES), writer));
    let mut stream = tokio::select! {
        stream = elsewhere(&handshakes, handshake) => stream.context("the querier is stopping")??,
        () = &mut stopped => return Ok(()),
    };
    stream.get_mut().0.reader_mut().set_limit(u64::MAX);

    let (router, handshake) =
        (TowerToHyperService::new(router), Mutex::new(Some(accepted..Instant::now())));
    let service = service_fn(|mut request| {
        connection.requested();
        requested.notify_one();
        request.extensions_mut().insert(connection.clone());
        let (first, now) = (handshake.lock().ok().and_then(|mut it| it.take()), Instant::now());
        let since = first.map_or(WaitingSince(now), |it| WaitingSince::first(it, now));
        request.extensions_mut().insert(since);
        router.call(request)
    });
    let mut http = http1::Builder::new();
    http.max_buf_size(MAX_HEADER_BYTES).header_read_timeout(None);
    let mut serving = pin!(http.serve_connection(TokioIo::new(stream), service).with_upgrades());
    tokio::select! {
        ended = &mut serving => return Ok(ended?),
        () = stopped => serving.as_mut().graceful_shutdown(),
    }
    Ok(serving.await?)
}

/// The connections that the kernel has taken for us. Closing the listener would reset them.
fn waiting(listener: TcpListener) -> impl Iterator<Item = (TcpStream, SocketAddr)> {
    let listener = listener.into_std().ok();
    let accept = move || {
        let (socket, peer) = listener.as_ref()?.accept().ok()?;
        socket.set_nonblocking(true).ok()?;
        Some((TcpStream::from_std(socket).ok()?, peer))
    };
    std::iter::from_fn(accept).take(BACKLOG as usize)
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

fn tls(config: &QuerierConfig) -> Result<(TlsAcceptor, Option<Timestamp>)> {
    let (cert, key) = (config.tls_cert.display(), config.tls_key.display());
    let chain = CertificateDer::pem_slice_iter(&files::read(&config.tls_cert)?)
        .collect::<Result<Vec<_>, _>>()
        .with_context(|| format!("{cert} is not a PEM certificate"))?;
    let expiry = super::expiry::of_chain(&chain);
    let private = PrivateKeyDer::from_pem_slice(&files::read(&config.tls_key)?)
        .with_context(|| format!("{key} is not a PEM private key"))?;
    let provider = tallyproof_api::tls::server_provider();
    let mut server = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, private)
        .with_context(|| format!("{cert} and {key} do not make a pair"))?;
    server.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok((Arc::new(server).into(), expiry))
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use rustix::event::{PollFd, PollFlags, poll};
    use rustls::server::ResolvesServerCertUsingSni;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_is_still_in_the_kernels_queue_at_the_stop_is_not_reset() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        listener.set_nonblocking(true).unwrap();
        poll(&mut [PollFd::new(&listener, PollFlags::IN)], None).unwrap();
        // The runtime has yet to hear of that connection, so the ordinary loop cannot take it.
        let listener = TcpListener::from_std(listener).unwrap();
        let tls = rustls::ServerConfig::builder_with_provider(tallyproof_api::tls::provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(ResolvesServerCertUsingSni::new()));

        let threads = Threads { connections: Handle::current(), handshakes: Handle::current() };
        let server =
            Server { listener, tls: Arc::new(tls).into(), threads, certificate_expiry: None };
        let stopped = Instant::now();
        server.serve(Router::new(), &Connections::default(), async {}).await;
        assert!(stopped.elapsed() >= LAST_HANDSHAKE_WITHIN, "it had no time for its request");
        assert_eq!(caller.read(&mut [0]).unwrap(), 0);
    }
}
