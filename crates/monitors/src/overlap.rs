//! Answers are slowest as hosts go missing, and can outlast a short period. The question that
//! confirms that then runs beside the first.

use std::pin::pin;

use futures_util::future::{MaybeDone, OptionFuture};
use tallyproof_serving::refusal::Refusal;

/// Returns whether the `first` check saw a change of health, and the later answers in the order
/// asked. The second question is asked once hosts are `missing`, and dropped unless `goes_on` agrees.
///
/// A check can pass slowly on receipts from just before the trouble. Then it takes a third question
/// to confirm the second.
pub async fn ask_beside<Asked: Future, GoesOn: Future<Output = bool>>(
    first: impl Future<Output = Result<bool, Refusal>>,
    missing: impl Future<Output = ()>,
    ask: impl Fn() -> Asked,
    goes_on: impl FnOnce(bool) -> GoesOn,
) -> Result<(bool, Vec<Asked::Output>), Refusal> {
    let mut first = pin!(first);
    tokio::select! {
        biased;
        outcome = &mut first => return Ok((outcome?, Vec::new())),
        () = missing => {}
    }
    let mut second = pin!(MaybeDone::Future(ask()));
    let has_changed = tokio::select! {
        biased;
        outcome = &mut first => outcome?,
        () = &mut second => first.await?,
    };
    if !goes_on(has_changed).await {
        return Ok((has_changed, Vec::new()));
    }
    let third = OptionFuture::from((!has_changed).then(ask));
    let ((), third) = tokio::join!(&mut second, third);
    Ok((has_changed, second.take_output().into_iter().chain(third).collect()))
}

#[cfg(test)]
mod tests {
    use std::future::ready;
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    /// The seconds at which the later questions were asked, and at which all was done. Hosts are
    /// missed after 1 s, and every answer takes 3.
    async fn play(has_changed: bool, goes_on: bool) -> (Vec<u64>, u64) {
        let start = Instant::now();
        let ask = || async {
            let at = start.elapsed().as_secs();
            sleep(Duration::from_secs(3)).await;
            at
        };
        let first = async {
            ask().await;
            Ok(has_changed)
        };
        let asked = ask_beside(first, sleep(Duration::from_secs(1)), ask, |_| ready(goes_on)).await;
        (asked.ok().unwrap().1, start.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_check_that_passes_slowly_as_trouble_begins_is_followed_by_two_answers() {
        assert_eq!(play(false, true).await, (vec![1, 3], 6));
    }

    #[tokio::test(start_paused = true)]
    async fn a_change_of_health_needs_no_third_question_and_a_dropped_one_is_not_awaited() {
        assert_eq!(play(true, true).await, (vec![1], 4));
        assert_eq!(play(false, false).await, (vec![], 3));
    }
}
