# A receiver that hung stopped the fleet's questions

- **Found by:** a model testing the product at its limits.
- **How it showed:** with 1,500 firing monitors and a receiver that took connections and never replied, 88 of 117 ordinary questions got 429, while `/readyz` said 200.
- **Cause:** each call blocked a thread of the runtime's pool of 512 for 15 s, and every question needs that pool.
- **Fix:** [one sender](../one-sender.md) runs each call on a thread of its own, with a bound for each URL and server.
- **Test:** `a_hung_receiver_holds_few_calls_and_no_thread_of_questions_and_the_rest_follow_the_webhook`.
- **Cost:** one URL gets at most 32 calls at once, so a receiver that takes 2 s for each is sent 16 a second.
