//! Who rotated a token before 0.3.0, when only the audit log recorded that.

use tallyproof_api::token::Token;
use tallyproof_ledger::{Ledger, Scan};
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{self as tables, AUDIT, AuditEntry};

const ROWS_AT_ONCE: usize = 4096;
/// A rotation and its entry read the same clock, one after the other.
const LOGGED_WITHIN_S: i64 = 2;

/// The audit log's rotations, if any of some secrets lacks its own record.
pub struct Rotators(Vec<AuditEntry>);

impl Rotators {
    /// It blocks while it reads the whole log.
    pub fn read(ledger: &Ledger, secrets: &[Token]) -> Result<Self, Refusal> {
        let (mut rotations, mut after) = (Vec::new(), None);
        if secrets.iter().all(|it| it.rotated_at.is_none() || it.rotated_by.is_some()) {
            return Ok(Self(rotations));
        }
        loop {
            let rows = ledger.scan(AUDIT, Scan { after, limit: ROWS_AT_ONCE, ..<_>::default() })?;
            let Some(last) = rows.last() else { return Ok(Self(rotations)) };
            after = Some(last.key.clone());
            let entries = rows.iter().flat_map(tables::decode::<AuditEntry>);
            rotations.extend(entries.filter(|it| it.action == "token.rotate"));
        }
    }

    /// Who was given this secret by a rotation. Where two rotated it at once, both count.
    pub fn of<'a>(&'a self, secret: &'a Token) -> impl Iterator<Item = &'a String> {
        let unrecorded_at = secret.rotated_at.filter(|_| secret.rotated_by.is_none());
        let logged = self.0.iter().filter(move |entry| {
            let lag_s = unrecorded_at.map(|at| entry.at.as_second() - at.as_second());
            lag_s.is_some_and(|it| (0..LOGGED_WITHIN_S).contains(&it))
                && entry.subject.split(' ').next() == Some(&secret.name)
        });
        secret.rotated_by.iter().chain(logged.map(|it| &it.by))
    }
}

#[cfg(test)]
mod tests {
    use tallyproof_api::token::Role;
    use tallyproof_serving::testing::lone_ledger;

    use super::*;

    #[tokio::test]
    async fn a_secret_that_does_not_name_its_rotator_gets_the_one_that_was_logged_with_it() {
        let at = tables::now();
        let entry = |by: &str, name: &str, at| {
            let (action, subject) = ("token.rotate".into(), format!("{name} (overlap 0 s)"));
            tables::encode(&AuditEntry { at, by: by.into(), action, subject })
        };
        let earlier = at - std::time::Duration::from_secs(60);
        let log = [entry("bob", "ci", earlier), entry("cy", "ci2", at), entry("ann", "ci", at)];
        let log =
            log.into_iter().fold(tallyproof_ledger::Change::new(), |all, it| all.append(AUDIT, it));
        let directory = tempfile::tempdir().unwrap();
        let ledger = lone_ledger(directory.path(), log).await;
        let secrets = [Token { rotated_at: Some(at), ..Token::new("ci".into(), Role::Admin) }];
        let rotators = Rotators::read(&ledger, &secrets).unwrap();
        assert_eq!(Vec::from_iter(rotators.of(&secrets[0])), ["ann"]);
    }
}
