# The console rounded numbers of 64 bits

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** Three groups with different values over 2^53 were shown and downloaded as one number, which no host had.

**Cause.** `JSON.parse` makes a double of every number.

**Fix.** One function parses all replies with values, and keeps such a number whole. A model testing that found that the sum, least, greatest and percentiles were still cut to 16 digits, and that a value over 2^63 now linked to a question that is refused. Both are mended.

**Test.** "a value of 64 bits keeps every digit", in Chromium.

**Cost.** A browser that does not give a reviver its source text still rounds.
