# The console drops a question that is asked just after a link is followed

**State:** fixed

**How it showed.** CI failed twice in `sign-on.test.js`, in two different tests. Each clicked "Ask", typed a question and never saw its answer, though in one the querier had logged it as saved.

**Cause.** The console drew a page on `hashchange`. That event is queued, and the browser can handle keys first. They went to the old page, which was then replaced, with the question and its answer. A loop of those steps failed over 25 times in one run and once in 125 tries in others, and each time `hashchange` had come after the typing.

**Fix.** The console draws on `popstate`, which fires as the address changes. No existing test was changed. The same loop then passed 165 times of 165, though the browser was never late in those.

**Test.** `a question that is asked just after a link is followed gets its answer` in `crates/tallyproof/tests/console/misread.test.js`, which forces the order.

**Cost.** A link to the page that is already shown draws it afresh.
