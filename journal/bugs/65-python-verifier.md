# 65. One relay makes the Python verifier reject all later evidence, and one file hangs it

**State:** fixed

**How it showed.** A relay signed a forged report with a point of small order in its signature. The proof went into every answer, and `verify.py` rejected them all. An unsigned file with a scope of billions kept it busy, and nested lists gave a traceback.

**Cause.** libsodium is stricter than ZIP-215. The querier's signature was checked last.

**Fix.** Where libsodium says no, ZIP-215's equation decides. The querier's signature is checked first, the sum over the scope stops when its terms vanish, and too much nesting is a rejection.

**Test.** `test_a_point_of_small_order_in_a_signature_is_allowed_as_in_zip_215` and `test_a_file_that_nobody_signed_is_rejected_before_it_can_cost_anything` in `python/tests/test_saved.py`.

**Cost.** An invalid signature takes some milliseconds to reject. Altered evidence is now rejected for its signature, whatever was altered.

**Checked.** Both reproductions pass. The changed tests are as strict as before: each alteration is still rejected for its own reason, and now for its signature too.
