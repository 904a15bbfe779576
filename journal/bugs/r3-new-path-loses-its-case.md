# A path lost its case in a fact such as `hostPath`

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** `/Data` equalled `/data`.

**Cause.** [Any text under such a name](r3-082-domain-like-a-file-name.md) was taken for a domain.

**Fix.** One with a slash is not.

**Cost.** Nothing.

**Test.** `a_path_keeps_its_case_in_a_fact_that_is_named_for_a_host`, in `crates/question/tests/false_answers.rs`.

**Checked.** Another model found that `Root` still equalled `root` in `host_users`, as did two keys in `ssh_host_key`. Where a word such as `users` follows, only a text with the form of a domain now loses its case. A first fix asked that of every name, and a third model found `TILL-1` denied in `source_host`.
