# A change that was made is reported as refused

**State:** fixed.

**Found by** a model testing the clients.

**How it showed.** When its reply was lost, `token create` said that the name was taken. It had just made that token, whose secret nobody had.

**Cause.** The repeat at the next querier ran as a new request.

**Fix.** The reply is committed with the change, under [its ID](r3-002-abandoned-publish-replaces-a-newer-list.md), encrypted to the caller. A repeat gets it. If no querier replies in three rounds, the command says that the change may have been made.

**Test.** `a_command_whose_reply_is_lost_still_prints_the_secret_of_the_token_that_it_made` in `crates/tallyproof/tests/fleet/lost_requests.rs`.

**Cost.** A result stays in the ledger for two hours, and then until the next change.
