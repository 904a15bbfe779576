# `verify.py` accepts repeated keys

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** Evidence with a forged `count` before the signed one passed, as did `-0` and a byte-order mark. `tallyproof verify` accepted an unsigned field in a late record.

**Cause.** Both read JSON leniently.

**Fix.** `parse` refuses those, and late records are read as strictly as evidence.

**Test.** `test_the_command_rejects_a_file_that_can_be_read_in_two_ways` in `python/tests/test_saved.py`.

**Cost.** None.
