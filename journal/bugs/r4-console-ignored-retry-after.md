# The console asked every querier after a 429

**State:** fixed

**Found by** a model that compared the console with the command line.

**How it showed.** One question that met an overloaded fleet was put to all five queriers at once, and then given up with over 4 s left.

**Cause.** The console finished its round of the queriers whatever they replied, although all lead to one sweeper. It never read `Retry-After`, which other origins could not even see.

**Fix.** Like the command line, it asks nobody until `Retry-After` has passed, and then only with 2.5 s left.

**Cost.** A question that is refused for good is refused after about 2 s, and not at once.

**Test.** "after a 429 no querier is asked until its Retry-After has passed", in `crates/tallyproof/tests/console/progress.test.js`.
