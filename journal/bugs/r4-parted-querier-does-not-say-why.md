# A querier whose history has parted does not say so

**State:** fixed

**Found by** a model running the ledger's tests many times on busy cores.

**How it showed.** `a_confirmed_change_stays_on_a_disk_that_a_resumed_leader_reaches_from_its_election_on` failed in 13 runs of 252. The querier kept its change and stayed out, but said only that no leader was in reach.

**Cause.** It had refused a new leader's append, and so knew of the parting. It then compared lines with that leader, which had yet to commit anything, and took them for kin. Surveys kept that belief fresh for good.

**Fix.** Lines that agree undo no parting that was seen in the last 3 s. The first guess was that replies to votes kept the belief fresh, and leaving those out changed nothing.

**Test.** That one, which then passed 140 runs of 140.

**Cost.** For 3 s after a parted querier is emptied, lines are compared before each message to it.
