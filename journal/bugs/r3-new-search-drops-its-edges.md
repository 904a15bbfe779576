# A search dropped the spaces, dot or brackets that bounded its text

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** `contains(" 192.0.2.1 ")` matched `ssh 192.0.2.15`.

**Cause.** The usual spelling of a value has no edges, and was looked for anywhere.

**Fix.** Each edge that is dropped says what may stand beside the value.

**Cost.** Nothing.

**Test.** `a_search_keeps_the_edges_of_its_text`, in `crates/question/tests/false_answers.rs`.
