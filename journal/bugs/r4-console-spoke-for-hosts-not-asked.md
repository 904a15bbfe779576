# The console spoke for hosts that were not asked

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** With 449 of 2,000 hosts off, the answer to a question about one host showed 2,000 under "Hosts that told us", and 0% of the fleet as switched off. So did the history.

**Cause.** Hosts that their labels rule out count as not matching, and the page did not tell them from those that said no.

**Fix.** They have a tile of their own, the other shares are of the hosts that were asked, and tables give no share of switched-off hosts for such an answer.

**Test.** "an answer about one host does not speak for the hosts that were not asked", in `answers.test.js`.

**Cost.** None.
