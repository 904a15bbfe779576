//! What all monitors together may cost a host, in steps of about 10 ns. See journal/many-monitors.md.
//!
//! A check may use only a share of what is left. So when there is too little for all, the costly ones
//! fail, and the cheap ones go on.

use std::time::Duration;

use tallyproof_question::{EvalError, Host, Question, STEPS_PER_BYTE_COMPILED, list::List};

use crate::Time;

/// Half a percent of a core, and a quarter more for questions about history. What it costs to read
/// that is known only afterwards, so its debts are kept apart.
const STEPS_PER_MS: [i64; 2] = [500, 250];
/// Monitors that fall due together can use what was saved for this long.
const SAVED_FOR: Duration = Duration::from_secs(60);
const SHARE: i64 = 4;
/// A pattern can take about this long to compile.
const STEPS_FOR_PATTERNS: i64 = 500_000;
const STEPS_TO_READ_A_PAGE: usize = 8000;
const STEPS_TO_OPEN_HISTORY: usize = 20_000;
const STEPS_PER_BYTE_OF_HISTORY: usize = 2;

#[derive(Default)]
pub struct CheckBudget {
    /// By account, the steps that time has yet to pay for.
    owed: [i64; 2],
    paid_at: Time,
}

#[derive(Clone, Copy)]
enum Account {
    Facts,
    History,
}

impl CheckBudget {
    /// Call it before each sweep.
    pub fn refill(&mut self, now: Time) {
        let passed_ms = (now - std::mem::replace(&mut self.paid_at, now)).as_millis() as i64;
        self.owed = [0, 1].map(|it| (self.owed[it] - passed_ms * STEPS_PER_MS[it]).max(0));
    }

    pub fn pay_for_page(&mut self) {
        self.spend(Account::Facts, STEPS_TO_READ_A_PAGE);
    }

    pub fn may_compile(&self, expression: &str) -> bool {
        let share = self.share(Account::Facts);
        share >= STEPS_FOR_PATTERNS
            || share >= (STEPS_PER_BYTE_COMPILED * expression.len()) as i64
                && !expression.contains("matches")
    }

    /// Pays for compiling the question too.
    pub fn evaluate(
        &mut self,
        question: &Question,
        (host, since_s): (&Host, Option<u32>),
        lists: &[(&str, List<'_>)],
    ) -> Result<bool, EvalError> {
        self.spend(Account::Facts, question.steps_to_compile());
        if question.reads_history() && self.share(Account::History) <= 0 {
            return Err(EvalError::OverBudget);
        }
        let host = question.during(host, since_s);
        // Once history has been read, to give up would waste that.
        let (account, allowed, reading) = match host.more_steps() {
            0 => (Account::Facts, self.share(Account::Facts).max(0) as usize, 0),
            bytes => (
                Account::History,
                usize::MAX,
                STEPS_TO_OPEN_HISTORY + STEPS_PER_BYTE_OF_HISTORY * bytes,
            ),
        };
        let (verdict, steps) = question.evaluate_within(&host, lists, allowed);
        self.spend(account, reading + steps);
        verdict
    }

    fn share(&self, account: Account) -> i64 {
        let most = SAVED_FOR.as_millis() as i64 * STEPS_PER_MS[account as usize];
        (most - self.owed[account as usize]) / SHARE
    }

    fn spend(&mut self, account: Account, steps: usize) {
        self.owed[account as usize] += steps as i64;
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Checks each question once a second for five minutes. Returns how often each said no, and
    /// the steps of all.
    fn run(questions: &[&str]) -> (Vec<usize>, i64) {
        let facts = json!({ "n": 1, "all": Vec::from_iter(0..20_000) });
        let host = Host::new("h", "s", "r", facts.as_object().unwrap().clone());
        let compiled = Vec::from_iter(questions.iter().map(|it| Question::compile(it).unwrap()));
        let (mut budget, mut noes, mut steps) =
            (CheckBudget::default(), vec![0; questions.len()], 0);
        for second in 0..300 {
            budget.refill(Duration::from_secs(second).into());
            let before = budget.owed[0];
            for (at, question) in compiled.iter().enumerate() {
                noes[at] += usize::from(
                    budget.may_compile(questions[at])
                        && budget.evaluate(question, (&host, None), &[]) == Ok(false),
                );
            }
            steps += budget.owed[0] - before;
        }
        (noes, steps)
    }

    #[test]
    fn fifty_plain_checks_and_a_costly_one_each_second_are_all_answered() {
        let questions = [["n == 2 && size(all) > 0"; 50].as_slice(), &["all.exists(x, x < 0)"]];
        assert_eq!(run(&questions.concat()).0, [300; 51]);
    }

    #[test]
    fn checks_that_cost_too_much_fail_and_never_say_no_and_cheap_ones_go_on() {
        for matching in ["all.exists(x, x == 19999)", "host.matches('(a|b)*a(a|b){12}|h')"] {
            let (noes, steps) = run(&[[matching; 50].as_slice(), &["n == 2"]].concat());
            assert_eq!(noes, [[0; 50].as_slice(), &[300]].concat(), "{matching}");
            assert!(steps <= 360_000 * STEPS_PER_MS[0], "{steps} for {matching}");
        }
    }
}
