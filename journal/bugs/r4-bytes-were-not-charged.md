# One token's large answers or stalled uploads stopped everybody

**State:** partly fixed

**Found by** two models, testing limits and access.

**How it showed.** With 200 copies of a question in flight, each with 4 MiB of groups, another analyst got 3 of 88 answers, and queriers took 2.6 to 3.9 GB. Eight stalled uploads of 9 bytes kept an admin from publishing a list. A page of 1,000 grouped answers was 103 MB. An upload with no room got a closed connection, and not its 503.

**Cause.** Load was counted in requests.

**Fix.** The rule that divided places for questions now divides bytes too (`serving/src/room.rs`).

- The sweeper charges each asker for its groups before it builds the evidence. The size is known only once the fleet has answered, so an asker's next questions reserve as much as its last large one took. Reserving the greatest size for every grouped question would have refused ordinary volleys.
- Saves of over 1 MiB enter the log one at a time, and a retry of one that is there is not proposed again.
- Every body is charged as it arrives, in the one function that reads bodies. A refused one is drained, and a silent one ended.
- Pages of answers end at 8 MiB.

**Test.** `a_volley_of_large_groups_is_cut_to_its_share_and_the_next_never_reaches_the_fleet`, `a_large_answer_crosses_once_however_often_its_caller_gives_up_and_tries_again`, `a_page_of_large_answers_ends_early_and_the_next_goes_on_from_there`, and those of `routes/uploads.rs`.

On the real programs an admin now publishes beside the stalled uploads, and queriers stayed under 390 MB beside the script. But on three starved cores the other analyst still got only 5 of 76 answers, since the sweeps that fetched the texts passed for overload. [The figures on idle cores](../fixes-of-0.3.1.md) are the ones to go by.

**Cost.** A token gets about eight answers of the largest size in 5 s, where a volley of 20 used to pass. The room for bodies is 320 MiB, and not 160, so that one token keeps what it had.
