//! What Linux starts by itself. The files are parsed again only once one of them has changed.

mod cron;
pub mod files;
mod syntax;
mod unit_files;
mod unit_names;
mod unit_users;
mod units;
mod variables;

use std::path::PathBuf;

use anyhow::Result;

use self::files::{Files, Versions};
use super::local_users;
use crate::Facts;
use crate::sources::Reader;
use crate::sources::autostarts::Found;

pub struct Autostarts {
    root: PathBuf,
    last: Option<(Versions, Facts)>,
}

impl Autostarts {
    pub fn new(root: PathBuf) -> Self {
        Self { root, last: None }
    }
}

impl Reader for Autostarts {
    fn read(&mut self) -> Result<Facts> {
        if let Some((_, facts)) = self.last.as_ref().filter(|it| it.0.are_current(&self.root)) {
            return Ok(facts.clone());
        }
        let (mut files, mut found) = (Files::new(&self.root), Found::default());
        files.find("/etc/passwd".as_ref());
        let users = local_users(&self.root)?;
        // What users can write comes last, so that it crowds nothing else out.
        let shared = units::of_the_system(&mut files, &mut found);
        variables::of_the_system(&mut files, &mut found);
        cron::find(&mut files, &mut found);
        units::of_users(&users, &shared, &mut files, &mut found);
        found.gap = found.gap.or(files.gap);
        let facts = found.into_facts();
        self.last = files.into_versions().map(|versions| (versions, facts.clone()));
        Ok(facts)
    }
}
