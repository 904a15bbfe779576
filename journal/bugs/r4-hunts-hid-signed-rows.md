# A match's signed row vanished once it was cleaned, moved or revoked

**State:** fixed

**Found by** two models, testing the operator's tools and trying the product as a new user.

**How it showed.** With `--until-no`, the export of a finished hunt was empty, and its report had no value and no signature.

**Cause.** Rows were filtered by the hosts that match now.

**Fix.** Every row is always shown, with its machine's `state` and any new name beside it. A report lists what former matches signed.

**Test.** `a_hunt_until_no_lists_the_hosts_that_are_left_to_fix_whichever_querier_leads`, in `crates/tallyproof/tests/fleet/hunts.rs`.

**Cost.** A program that took every row for a present match must now read `state`. A report with former matches needs this release to verify it.
