# A domain that ends like a file's name kept its case

**State:** fixed

**Found by** a model testing the journal's leads.

**How it showed.** `"Bad-Update.zip" in domains` was a no, and so it was under any ending outside a short list, such as `.dev`.

**Cause.** Only the literal decided whether it was a domain.

**Fix.** Every real ending counts, but for those that files have too. For those the fact decides: texts under a name such as `domains` or `remote_host` have no case.

**Test.** `a_domain_that_ends_like_a_file_has_no_case_in_a_fact_of_domains` in `crates/question/tests/spellings.rs`.

**Cost.** One more pass over a host's facts when they change.
