# 40. The Ask page shows an earlier question's answer under a later question

**State:** fixed

**How it showed.** An analyst corrected a slip and pressed Enter again. "No host matches", the answer to the slip, appeared under the corrected question.

**Cause.** The page dropped a question while another was awaited.

**Fix.** It asks the new question, and drops the earlier reply. Only a question that is unchanged is not asked again.

**Test.** "an earlier question's answer is not shown under a later question" in `crates/tallyproof/tests/console/misread.test.js`.

**Cost.** None.

**Checked.** The browser test passes, and the host page also drops earlier replies. Nothing was found.
