# Reports, and extracts of the registry

**Problem.** An auditor has no access to the fleet, and cannot read evidence. A page that is only written beside the evidence could say anything.

| Option | Result |
|---|---|
| The querier signs the page | It would vouch for words that it did not check, and the hosts' signatures would count for nothing. |
| The page checks itself with a script | Whoever edits the page edits the script. |
| **The page is a function of the evidence that it carries** | Chosen. `tallyproof verify` draws it again and compares. A release that rewords it needs `--redraw`. |

The whole registry is about 200 bytes a host, or 80 MB at 400,000. So a querier signs an extract, with only the keys and names that one answer needs.

**Found while fitting it to hunts and late records.**

- A hunt's statement dropped the mark of a partial value, which its host had signed, so a true report was rejected.
- An extract did not name dormant hosts, which can be in a late record.
- A hunt in which every host had answered was drawn in green, even if a no was in doubt.
