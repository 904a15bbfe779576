# An agent of 0.3.0 gave a certain no about a domain

**State:** fixed

**Found by** a model testing the upgrade.

**How it showed.** Two hosts had the same facts, and one was upgraded. `hostname == "*.pos.example.com"` and five other questions gave a `certain` 1, and a hunt took the no.

**Cause.** 0.3.1 compares domains by more spellings. The table of releases goes by fact, and had `hostname` and all own facts as unchanged.

**Fix.** A question needs 0.3.1 if it has a dotted or unusual domain and reads a fact or member that is named like one, or if it has a domain in another alphabet or with a final dot. Requiring it for every text that could be a domain was rejected, since `.exe` is one.

**Test.** `a_question_needs_the_latest_release_that_changed_anything_in_it`.

**Cost.** Hosts with old agents fail such questions until they are upgraded, unless they match.
