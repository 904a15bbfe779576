//! Reads the events with which a querier replies to a question whose progress is wanted.

use std::io::{self, BufRead, ErrorKind};
use std::sync::Arc;

use serde::Deserialize;

use super::Reply;

pub const MEDIA_TYPE: &str = "text/event-stream";

/// How far a question has got. It starts again if the question is asked anew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Progress {
    pub heard: u64,
    pub matched: u64,
    /// The hosts that should be running, and have yet to be heard.
    pub pending: u64,
}

pub type Watcher = Arc<dyn Fn(Progress) + Send + Sync>;

/// Returns the reply that a plain request would have had. A querier sends each event's data as one
/// line.
pub fn read(stream: impl BufRead, watcher: &Watcher) -> io::Result<Reply> {
    let (mut name, mut data, mut status, mut answer) = (String::new(), String::new(), None, None);
    // It is read to its end, so that the connection can be used again.
    for line in stream.lines() {
        let line = line?;
        match line.split_once(": ") {
            Some(("event", value)) => name = value.into(),
            Some(("data", value)) => data = value.into(),
            Some(("id", value)) => status = value.parse().ok(),
            _ if !line.is_empty() => {}
            _ if name == "answer" => answer = status.map(|it| (it, std::mem::take(&mut data))),
            _ if name == "progress" => watcher(serde_json::from_str(&data)?),
            _ => {}
        }
    }
    let cut_short =
        || io::Error::new(ErrorKind::UnexpectedEof, "the reply ended before its answer");
    let (status, body) = answer.ok_or_else(cut_short)?;
    Ok(Reply { status, body: body.into(), is_out_of_date: false, retry_after: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_that_is_cut_anywhere_gives_no_reply() {
        let stream = "event: progress\ndata: {\"heard\":1,\"matched\":0,\"pending\":2}\n\n\
            event: answer\ndata: {\"reason\": \"a: b\"}\nid: 429\n\n";
        let watcher: Watcher = Arc::new(|it| assert_eq!((it.heard, it.pending), (1, 2)));
        let reply = read(stream.as_bytes(), &watcher).unwrap();
        assert_eq!((reply.status, &reply.body[..]), (429, &br#"{"reason": "a: b"}"#[..]));
        for end in 0..stream.len() {
            assert!(read(&stream.as_bytes()[..end], &watcher).is_err(), "{end}");
        }
    }
}
