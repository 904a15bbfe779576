//! The questions of a sweep whose texts are on pages of content.

use std::cell::OnceCell;

use tallyproof_question::Question;
use tallyproof_sketch::QueryMask;

use super::check_budget::CheckBudget;
use crate::{
    content::{ContentId, Holdings},
    wire::{Page, QuestionText},
};

pub struct Paged {
    /// Each page that the sweep names, with its queries.
    pages: Vec<(ContentId, QueryMask)>,
    /// By query, unless there are no pages. Agents that share the sweep read and compile each once.
    found: Vec<OnceCell<Found>>,
}

pub struct Found {
    pub expression: String,
    pub shared: OnceCell<Option<Question>>,
}

impl Paged {
    pub fn new(texts: &[QuestionText]) -> Self {
        let mut pages = Vec::<(ContentId, QueryMask)>::new();
        for (query, text) in texts.iter().enumerate() {
            let Some(line) = text.prompt.line else { continue };
            match pages.iter_mut().find(|it| it.0 == line.page) {
                Some((_, queries)) => *queries |= 1 << query,
                None => pages.push((line.page, 1 << query)),
            }
        }
        let found = texts.iter().filter(|_| !pages.is_empty()).map(|_| OnceCell::new()).collect();
        Self { pages, found }
    }

    /// Reads the texts, and returns the queries whose pages this host lacks.
    pub fn read(
        &self,
        texts: &[QuestionText],
        content: &Holdings,
        budget: &mut CheckBudget,
    ) -> QueryMask {
        let mut lacking = 0;
        for &(id, queries) in &self.pages {
            budget.pay_for_page();
            match content.get(&id) {
                None => lacking |= queries,
                Some(_) if self.get(queries.trailing_zeros() as usize).is_some() => {}
                Some(bytes) => {
                    self.copy_from((id, Page::from_bytes(bytes).unwrap_or_default()), texts)
                }
            }
        }
        lacking
    }

    pub fn get(&self, query: usize) -> Option<&Found> {
        self.found.get(query)?.get()
    }

    /// A line that the page lacks is empty, and so fails.
    fn copy_from(&self, (id, Page(lines)): (ContentId, Page), texts: &[QuestionText]) {
        for (text, found) in texts.iter().zip(&self.found) {
            if let Some(line) = text.prompt.line.filter(|it| it.page == id) {
                let expression = lines.get(usize::from(line.number)).cloned().unwrap_or_default();
                found.get_or_init(|| Found { expression, shared: OnceCell::new() });
            }
        }
    }
}
