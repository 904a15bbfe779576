# The Python client replaces the example

**Problem.** `examples/python` was a verifier with a script around it. A program that wanted an answer had to write its own failover, and read `count == 0` as clean. Evidence 5 needed a new verifier in any case.

| Option | Result |
|---|---|
| Keep the example beside the client | Two verifiers of five versions, about 700 lines twice. |
| Keep `ask.py` and `verify.py` as wrappers | The old `verify` took a registry without its signature, and returned a plain dict. A wrapper would have kept the weaker check alive. |
| **One package, and an upgrade step** | Chosen. Programs change two lines, and gain the check of the registry's signature. |

**Changes.** The first client had no change IDs. It probed each querier before a change, so as not to leave one in a frozen machine, and a lost reply could still undo a later change. With IDs every request is safe to repeat, so reads and changes share one loop, and the probing is gone. A 412 is raised, and not retried, since only the caller knows whether it still wants the change.

**Found on the way.**

- The example allowed for an answer that shares its query only in evidence 3, so it rejected such answers of version 4.
- It accepted a signed field that it did not know, which `tallyproof verify` refuses.
- A hunt's doubt about a copy or a hasty no was only a sentence, so a program would have read it as clean. Hunts now have `unsure`.

## Tests

Every test of the example is in `python/tests` under its own name, but for these.

| Test | Change | Why |
|---|---|---|
| `test_a_querier_that_gives_no_likely_interval_can_still_be_asked` | Now `test_an_answer_that_has_no_likely_interval_still_checks_out` | It mocked the script. Its successor uses real evidence. |
| `test_groups_check_out_until_a_value_is_altered` | Alters a `fingerprint` | Witnesses of version 5 have no `value`. `test_groups_from_before_version_5_check_out_until_a_value_is_altered` alters that. |
| `test_each_broken_rule_is_rejected_for_its_own_reason` | The unknown version is 6 | 5 is known. |
| `test_the_command_prints_a_count_that_it_checked_under_the_given_fleet_key` | Expects the command line's sentences, and the true size of the fleet | The client prints the querier's words. |
