# Old agents gave a certain no to questions that are true

**State:** fixed

**Found by** a model testing the upgrade.

**How it showed.** `os.version == "9"` on 9.4, and three more questions, were a `certain` 0 on an agent of 0.2.1.

**Cause.** The querier checked a question by its own release's rules, and each agent evaluated it by its own.

**Fix.** See [the decision](../older-agents.md).

**Test.** `an_old_agents_no_fails_only_where_a_later_release_reads_the_question_differently`, and those of `facts/src/releases.rs`. With real agents of 0.2.1, all four questions now allow for the old host.

**Cost.** While most agents are old, questions about the facts that changed are `incomplete`, and such monitors say so.
