# A search missed documented spellings in a longer text

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** A part of a quoted Windows path, the start of an IPv6 address in full, and a MAC address with other separators were each a verified 0.

**Cause.** Case was ignored only if the whole text was a path, and only one form of an address was looked for.

**Fix.** Case is ignored wherever a backslash follows a name. An IPv6 address is searched in full too, and a MAC address in each of its forms.

**Cost.** A search for a MAC address takes four passes.

**Test.** `a_search_finds_each_documented_spelling_in_a_longer_text`, in `crates/question/tests/false_answers.rs`.
