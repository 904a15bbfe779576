//! Limits on the connections and memory that a client without a token can make a querier hold.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, Signal, getrlimit, setrlimit};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConnection, RootCertStore, StreamOwned};
use socket2::{Domain, Socket, Type};
use tallyproof_api::OUT_OF_DATE_HEADER;
use tallyproof_api::client::ClientConfig;

use crate::rig::{QUESTION, Rig, eventually};

const UNFINISHED: &str = "GET /healthz HTTP/1.1\r\nHost: q1\r\nX-Padding: ";

type Stream = StreamOwned<ClientConnection, TcpStream>;

struct Caller {
    querier: SocketAddr,
    tls: Arc<rustls::ClientConfig>,
    token: String,
}

impl Caller {
    #[expect(deprecated, reason = "the querier uses ring too")]
    fn new(rig: &Rig) -> Self {
        let mut files = getrlimit(Resource::Nofile);
        files.current = files.maximum;
        setrlimit(Resource::Nofile, files).unwrap();
        let config = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(config.ca_cert.unwrap()).unwrap()).unwrap();
        let provider = rustls::crypto::ring::default_provider().into();
        let tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let querier = config.url[0].replace("https://", "").parse().unwrap();
        Self { querier, tls: tls.into(), token: config.token }
    }

    /// From the loopback address 127.1.0.0 plus `source`. The handshake comes with the first write.
    fn connect(&self, source: u32) -> Stream {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let source = SocketAddr::from((Ipv4Addr::from_bits(0x7f01_0000 + source), 0));
        socket.bind(&source.into()).unwrap();
        socket.connect(&self.querier.into()).unwrap();
        socket.set_tcp_nodelay(true).unwrap();
        let session = ClientConnection::new(self.tls.clone(), self.querier.ip().into()).unwrap();
        StreamOwned::new(session, socket.into())
    }

    /// One whole request that needs no token, and then the start of another.
    fn stall(&self, source: u32) -> Stream {
        let mut stream = self.connect(source);
        assert_eq!(status(&mut stream, &format!("{UNFINISHED}x\r\n\r\n")), "200");
        stream.write_all(UNFINISHED.as_bytes()).unwrap();
        stream
    }

    fn whoami_request(&self) -> String {
        format!("GET /v1/whoami HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", self.token)
    }

    fn whoami(&self, stream: &mut Stream) -> String {
        status(stream, &self.whoami_request())
    }
}

fn status(stream: &mut Stream, request: &str) -> String {
    stream.write_all(request.as_bytes()).unwrap();
    read_status(stream)
}

fn read_status(stream: &mut Stream) -> String {
    let mut reply = [0; 4096];
    let length = stream.read(&mut reply).unwrap();
    String::from_utf8_lossy(&reply[..length]).split(' ').nth(1).unwrap_or_default().into()
}

fn is_open(stream: &mut Stream) -> bool {
    stream.sock.set_nonblocking(true).unwrap();
    let rest = stream.read_to_end(&mut Vec::new());
    stream.sock.set_nonblocking(false).unwrap();
    rest.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[test]
fn a_caller_that_connected_before_a_querier_was_told_to_stop_is_served() {
    let rig = Rig::start(3, 0, 0);
    let caller = Caller::new(&rig);
    let mut accepted = caller.connect(1);
    assert_eq!(caller.whoami(&mut caller.connect(2)), "200");
    rig.signal("q1", Signal::STOP);
    let mut waiting = caller.connect(3);
    [Signal::TERM, Signal::CONT].into_iter().for_each(|it| rig.signal("q1", it));
    eventually("it stops listening", || TcpStream::connect(caller.querier).is_err());
    assert_eq!([&mut accepted, &mut waiting].map(|it| caller.whoami(it)), ["200", "200"]);
}

#[test]
fn a_reply_to_head_is_marked_if_it_may_be_out_of_date() {
    let mut rig = Rig::start(3, 0, 0);
    ["q2", "q3"].iter().for_each(|querier| _ = rig.stop(querier, Signal::KILL));
    rig.say_others_are_down("q1");
    let caller = Caller::new(&rig);
    eventually("a GET is marked", || rig.client.get_at(0, "/v1/tokens").unwrap().is_out_of_date);
    let (mut stream, mut reply, token) = (caller.connect(1), Vec::new(), &caller.token);
    let headers = format!("Authorization: Bearer {token}\r\nConnection: close");
    write!(stream, "HEAD /v1/tokens HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    _ = stream.read_to_end(&mut reply);
    let reply = String::from_utf8(reply).unwrap().to_lowercase();
    assert!(reply.contains(&format!("{}: true", OUT_OF_DATE_HEADER.to_lowercase())), "{reply}");
}

#[test]
fn headers_over_16_kib_are_refused() {
    let rig = Rig::start(3, 0, 0);
    let caller = Caller::new(&rig);
    let request = |bytes| format!("{UNFINISHED}{}\r\n\r\n", "x".repeat(bytes));
    assert_eq!(status(&mut caller.connect(1), &request(15_000)), "200");
    let mut stream = caller.connect(1);
    stream.write_all(request(100_000).as_bytes()).ok();
    stream.sock.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    // The unread bytes cause a TCP reset, which can overtake the 431.
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).ok();
    let reply = String::from_utf8_lossy(&reply);
    assert!(reply.is_empty() || reply.starts_with("HTTP/1.1 431"), "{reply}");
    assert!(!is_open(&mut stream));
}

#[test]
fn a_stranger_that_stalls_is_closed_and_a_client_with_a_token_is_not() {
    let rig = Rig::start(3, 0, 0);
    let caller = Caller::new(&rig);
    let mut analyst = caller.connect(1);
    assert_eq!(caller.whoami(&mut analyst), "200");
    let mut strangers = [caller.connect(1), caller.stall(1), caller.stall(2)];
    strangers[0].write_all(UNFINISHED.as_bytes()).unwrap();
    eventually("the strangers are closed", || !strangers.iter_mut().any(is_open));
    assert_eq!(caller.whoami(&mut analyst), "200");
}

#[test]
fn strangers_hold_few_connections_and_crowd_out_neither_an_analyst_nor_a_store() {
    let rig = Rig::start(3, 3, 2);
    let caller = Caller::new(&rig);
    assert_eq!(caller.whoami(&mut caller.connect(1)), "200");
    let mut strangers: Vec<_> = (1000..3000).map(|source| caller.stall(source)).collect();

    // A store's hosts all call at once from one address, and more strangers connect before the
    // hosts send a request.
    let mut store: Vec<_> = (0..1200).map(|_| caller.connect(1)).collect();
    strangers.extend((3000..4100).map(|source| caller.connect(source)));
    store.iter_mut().for_each(|host| _ = host.conn.write_tls(&mut host.sock).unwrap());
    // Each has 10 s for its request, so none waits for another's reply.
    store.iter_mut().for_each(|host| host.write_all(caller.whoami_request().as_bytes()).unwrap());
    assert!(store.iter_mut().all(|host| read_status(host) == "200"));

    assert_eq!(caller.whoami(&mut caller.connect(2)), "200");
    assert_eq!(rig.ask(QUESTION).0, 0);
    let open = strangers[..2000].iter_mut().map(is_open).filter(|open| *open).count();
    assert!(open <= 1024, "{open} are open");
}
