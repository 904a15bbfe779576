# `list check` left out a list of text, unsaid

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** A family with such a list got an answer that did not cover it.

**Cause.** Nothing says which fact a text is to be looked up in, so it has no question.

**Fix.** The command names each list that it does not check, and says how to ask about it.

**Cost.** Nothing.

**Test.** `a_check_names_the_list_of_text_that_it_cannot_look_up`, in `crates/lab/tests/interface/listings.rs`.
