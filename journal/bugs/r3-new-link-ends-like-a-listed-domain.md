# A link to another site matched a list of domains

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** `https://a.example/?q=www.evil.example` was in a list with `evil.example`.

**Cause.** The end of the raw text was tried first, even for a link.

**Fix.** Only a link's host is looked up.

**Cost.** Nothing.

**Test.** `a_domain_holds_its_subdomains_in_any_case_and_alphabet`, in `crates/question/tests/lists.rs`.
