# A domain lost its spellings if files have its ending too

**State:** fixed

**Found by** a model testing the clients and connectors.

**How it showed.** `www.bad.pl.`, `bücher.pl`, `.endsWith(".bad.com.")`, `*.bad.com` and a link were each a verified no against `seen.domains`.

**Cause.** Only the question's text decided whether it was a domain. A host's text that was known to be one was marked only as being of any case.

**Fix.** Such a text has a mark of its own, and against it the question's text is read as a domain, once, when it is compiled. Against other text, a final dot or another alphabet under such an ending fails, and no longer says no.

**Test.** `against_a_domain_a_text_is_read_as_one_whatever_its_ending` and `a_text_that_may_be_a_domain_does_not_deny_its_other_spellings`, in `crates/question/tests/false_answers.rs`.

**Cost.** About a step more for each domain that is compared.
