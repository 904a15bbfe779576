# The console drops a question that is asked just after a link is followed

**State:** fixed

**How it showed.** CI failed twice in `sign-on.test.js`, in two different tests. Each clicked "Ask", typed a question and never saw its answer, though in one the querier had logged it as saved.

**Cause.** The console drew a page on `hashchange`. That event is queued, and the browser can handle keys first. They went to the old page, which was then replaced, with the question and its answer. A loop of those steps failed over 25 times in one run and once in 125 tries in others, and each time `hashchange` had come after the typing.

**Fix.** The console draws on `popstate`, which fires as the address changes. No existing test was changed. The same loop then passed 165 times of 165, though the browser was never late in those.

**Test.** `a question that is asked just after a link is followed gets its answer` in `crates/tallyproof/tests/console/misread.test.js`, which forces the order.

**Cost.** A link to the page that is already shown draws it afresh.

**Checked.** Somebody else made the browser late, by pausing its GPU process or keeping the page busy during a real click. The old console then lost 11 questions of 12, and the new one none, though `hashchange` came after the keys in 10. Back, forward, links from the keyboard, a watch and a webhook's secret behaved, with one drawing for each change of address. With the page's querier killed, 45 questions of 45 were answered, and in 25 it was the leader. The whole suite with late frames and slow requests found one other race, which was [a test's own](../replaced-tests.md#a-session-that-ends-while-its-page-loads).
