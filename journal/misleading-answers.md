# Two answers that were right and misled

A question that orders text against a version still runs as CEL says, and its answer carries a warning with the fix. A watch lets any
answer show a rise, and only a verified one a fall.

## Versions as text

`packages.openssl < "3.0.9"` matches 3.0.19, and round 1 (`511407e`) gave no hint. The options were weighed on paper.

| Option | Why not |
|---|---|
| Compare as versions whenever both sides look like one | It is no longer CEL, and saved questions would change their meaning. |
| Refuse the question | The guess can be wrong, and text order may be what was meant. |
| Warn by the fact's name | Queriers do not know a fleet's own facts, such as `patch`. |
| **Warn by the literal** | It misses two facts that are compared with each other. |

Dates, times and padded numbers order well as text, and get no warning. The fix wraps the literal, as in `packages.openssl < version("3.0.9")`.
That means the same as wrapping the fact, and the parser knows exactly where a literal starts and ends, so the rest stays as it was typed.

## A rise during an outage

`watch` ignored every answer that was not verified, so that silence would not pass for a cure. That also hid growth, just when an attacker would want it hidden.
But every match is proven, whatever the status, so a suspect count is a lower bound.

Comparing intervals is not enough, because silence stretches the upper end: 70 matches with 30% silent gave 70 to 122. For an answer that is not verified, the trend
allows only for sampling. A rise from such an answer may be hosts that were silent before, so it reads "up, or newly heard".

## Tests

| Test | With round 1's binaries |
|---|---|
| `a_version_that_is_compared_as_text_gets_a_warning_with_its_fix` | 3.0.19 listed, and no `warnings` |
| The console's "a version that is compared as text gets a warning" | no warning |
| `watch_shows_a_rise_while_its_answers_are_suspect` | from 3 to 70, with no sign |
| The console's "a watch shows growth while its answers are suspect" | from 3 to 43, and "It takes two verified answers" |
