# `answer list --latest` took other periods and groupings for one question

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** An answer for the last hour hid the one for the last week.

**Cause.** It went by the expression alone, which is all that an answer's summary has.

**Fix.** The search opens the answers, if it is given `by_options`.

**Cost.** Such a search covers about 4,500 answers a request, in place of 50,000.

**Test.** `the_latest_answers_include_one_for_each_grouping_and_period`, in `crates/lab/tests/interface/listings.rs`.
