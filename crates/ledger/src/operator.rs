//! An operator's commands to a running cluster. They use the port and the secret of the queriers.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, ready};
use futures_util::stream::FuturesUnordered;

use crate::backup::BackupWriter;
use crate::consensus::{Command, Outcome};
use crate::keepers::KEPT_TIMEOUT;
use crate::leader::{Done, Task};
use crate::peers::{Connection, PIECE_TIMEOUT, Replacement, Reply, Request, Roster, within};
use crate::retention::{RETENTION_MS, SETTINGS};
use crate::store::Piece;
use crate::{BackupError, Change, Changed, NodeId, PeerTls, Revision, Status, Unavailable};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Operator {
    peers: BTreeMap<NodeId, String>,
    tls: PeerTls,
    record: Change,
}

impl Operator {
    pub fn new(peers: BTreeMap<NodeId, String>, tls: PeerTls) -> Operator {
        Operator { peers, tls, record: Change::new() }
    }

    /// `record` is committed together with a new retention period or a replacement.
    pub fn recording(self, record: Change) -> Operator {
        Operator { record, ..self }
    }

    /// What each querier says about itself.
    pub async fn statuses(&self) -> BTreeMap<NodeId, Result<Status, Unavailable>> {
        let ask = async |(&id, address): (&NodeId, &String)| {
            let status = match within(STATUS_TIMEOUT, self.call(address, &Request::Status)).await {
                Ok((Reply::Status(status), _)) => Ok(status),
                Ok((other, _)) => Err(other.unwanted()),
                Err(error) => Err(error),
            };
            let silent = |error| Unavailable::new(format!("no reply from {address}: {error}"));
            (id, status.map_err(silent))
        };
        join_all(self.peers.iter().map(ask)).await.into_iter().collect()
    }

    /// Writes everything saved before the call to a new file, and says how many answers that is.
    pub async fn backup(&self, path: &Path) -> Result<u64, BackupError> {
        let mut file = BackupWriter::create(path)?;
        let (address, _) = self.ready_querier().await?;
        let lost =
            |error| Unavailable::new(format!("the backup from {address} broke off: {error}"));
        let (head, mut connection) =
            match within(PIECE_TIMEOUT, self.call(address, &Request::Backup)).await {
                Ok((Reply::Head(head), connection)) => (head, connection),
                Ok((other, _)) => return Err(lost(other.unwanted()).into()),
                Err(error) => return Err(lost(error).into()),
            };
        file.write(&head)?;
        loop {
            let piece: Piece = within(PIECE_TIMEOUT, connection.receive()).await.map_err(lost)?;
            file.write(&piece)?;
            if let Piece::End = piece {
                file.finish()?;
                return Ok(head.serials.end - head.serials.start);
            }
        }
    }

    pub async fn retention(&self) -> Result<Option<Duration>, Unavailable> {
        Ok(self.ready_querier().await?.1.retention_ms.map(Duration::from_millis))
    }

    /// Answers older than this are deleted from then on. `None` keeps them all, which is the default.
    pub async fn set_retention(&self, period: Option<Duration>) -> Result<Revision, Unavailable> {
        let record = self.record.clone();
        let change = match period {
            Some(period) => record.put(SETTINGS, RETENTION_MS, period.as_millis().to_string()),
            None => record.delete(SETTINGS, RETENTION_MS),
        };
        match self.commit(change).await? {
            Done::Written(Outcome::Changed(Changed::Done(revision))) => Ok(revision),
            _ => Err(Unavailable::new("the period was not set")),
        }
    }

    /// Whether any querier says that this change is kept outside the ledger, for a restore.
    pub async fn is_kept(&self, change: Revision) -> bool {
        let request = Request::Kept(change);
        let ask = |address| within(KEPT_TIMEOUT, self.call(address, &request));
        let replies = FuturesUnordered::from_iter(self.peers.values().map(String::as_str).map(ask));
        replies.any(|it| ready(matches!(it, Ok((Reply::Noted, _))))).await
    }

    /// Gives a querier's number to the machine at `address`, and shuts the old machine out.
    /// The new one starts on an empty disk and fills itself. No querier needs to be ready.
    pub async fn replace(&self, id: NodeId, address: &str) -> Result<(), Unavailable> {
        if !self.peers.contains_key(&id) {
            return Err(Unavailable::new(format!("there is no querier {id}")));
        }
        let visit = async |(id, at): (&NodeId, &String)| {
            let (connection, hello) =
                within(STATUS_TIMEOUT, Connection::visit(at, &self.tls)).await.ok()?;
            (hello.id == *id).then_some((connection, hello))
        };
        let (mut roster, mut reached) = (Roster::default(), Vec::new());
        for (connection, hello) in
            join_all(self.peers.iter().map(visit)).await.into_iter().flatten()
        {
            roster.merge(hello.replacements);
            reached.push((hello.id, connection));
        }
        // So many that the old machine has no majority without one of them.
        let needed = self.peers.len().div_ceil(2);
        let others = reached.iter().filter(|(at, _)| *at != id).count();
        if others < needed {
            return Err(Unavailable::new(format!(
                "{needed} of the other queriers must be running, ready or not, and {others} replied"
            )));
        }

        let (generation, record) = (roster.newest(id).next(), self.record.clone());
        let request =
            Request::Replace(id, Replacement { generation, address: address.into(), record });
        let tell = async |(at, mut connection): (NodeId, Connection)| {
            let exchange = async {
                connection.send(&request).await?;
                connection.receive().await
            };
            matches!(within(PIECE_TIMEOUT, exchange).await, Ok(Reply::Noted)) && at != id
        };
        let noted =
            join_all(reached.into_iter().map(tell)).await.into_iter().filter(|it| *it).count();
        if noted < needed {
            return Err(Unavailable::new(format!(
                "only {noted} queriers could write this down, and {needed} must: try again"
            )));
        }
        Ok(())
    }

    /// Applies a change. `Ok` does not mean that the change's expectations held.
    pub async fn change(&self, change: Change) -> Result<(), Unavailable> {
        self.commit(change).await.map(drop)
    }

    async fn commit(&self, change: Change) -> Result<Done, Unavailable> {
        let request =
            Request::Lead { task: Task::Confirm(Command::change(change)?), pass_on: true };
        let mut failure = Unavailable::new("no querier is ready");
        // More than once, because an election may be under way.
        for _ in 0..3 {
            match within(PIECE_TIMEOUT, self.call(self.ready_querier().await?.0, &request)).await {
                Ok((Reply::Done(done), _)) => return Ok(done),
                Ok((other, _)) => failure = Unavailable::new(other.unwanted()),
                Err(error) => failure = Unavailable::new(error),
            }
        }
        Err(failure)
    }

    /// Picks a ready querier, preferring a follower to spare the leader. It retries for about as
    /// long as an election takes.
    async fn ready_querier(&self) -> Result<(&str, Status), Unavailable> {
        let mut reasons = Vec::new();
        for _ in 0..5 {
            let statuses = self.statuses().await;
            let ready =
                statuses.iter().filter_map(|(id, status)| Some((id, status.as_ref().ok()?)));
            let ready = ready.filter(|(_, status)| status.ready);
            if let Some((id, status)) = ready.min_by_key(|(id, status)| status.leader == Some(**id))
            {
                return Ok((&self.peers[id], status.clone()));
            }
            reasons = statuses
                .into_values()
                .filter_map(|status| match status {
                    Ok(status) => status.reason,
                    Err(error) => Some(error.reason),
                })
                .collect();
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        Err(Unavailable::new(format!("no querier is ready:\n  {}", reasons.join("\n  "))))
    }

    async fn call(&self, address: &str, request: &Request) -> io::Result<(Reply, Connection)> {
        let (mut connection, _) = Connection::visit(address, &self.tls).await?;
        connection.send(request).await?;
        Ok((connection.receive().await?, connection))
    }
}
