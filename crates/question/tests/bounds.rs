//! No question can be costly. The `worst_questions` example measures time and memory for the same
//! cases.

mod hostile;

use tallyproof_question::{EvalError, Question};

#[test]
fn a_question_that_is_costly_on_any_host_is_refused_within_a_small_stack() {
    let compile_all = || {
        for expression in hostile::refused() {
            assert!(Question::compile(&expression).is_err(), "{expression}");
        }
    };
    std::thread::Builder::new().stack_size(512 << 10).spawn(compile_all).unwrap().join().unwrap();
}

#[test]
fn a_question_that_large_facts_make_costly_runs_out_of_budget() {
    let host = hostile::large_host();
    for expression in hostile::over_budget() {
        let question = Question::compile(&expression).expect(&expression);
        assert_eq!(question.evaluate(&host), Err(EvalError::OverBudget), "{expression}");
    }
}

#[test]
fn running_out_of_budget_is_not_outweighed_like_other_errors() {
    let question = Question::compile("p.all(a, p.all(b, true)) || true").unwrap();
    assert_eq!(question.evaluate(&hostile::large_host()), Err(EvalError::OverBudget));
}

#[test]
fn a_pass_over_thousands_of_packages_fits_the_budget() {
    let host = hostile::large_host();
    for expression in [
        "p.exists(name, name.contains('xz') || name.startsWith('lzma') || name.endsWith('-dbg'))",
        r"p.exists(name, name.lowerAscii().matches(r'^(xz|liblzma)\d*(-utils|-dev)?$'))",
        "p.exists(name, name.startsWith('libexample-common-1') && version(p[name]) < '1:2.36')",
        "['a', 'b', 'c', 'd', 'e'].exists(bad, p.exists(name, name.startsWith(bad)))",
        "size(processes.filter(process, process.name in ['nc', 'ncat', 'socat'])) > 0",
    ] {
        assert_eq!(
            Question::compile(expression).unwrap().evaluate(&host),
            Ok(false),
            "{expression}"
        );
    }
}
