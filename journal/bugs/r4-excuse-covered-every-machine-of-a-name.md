# Excusing a revoked match also excused the next machine of its name

**State:** fixed

**Found by** a model that tested real queriers, relays and agents.

**How it showed.** A match was revoked, and its name was enrolled again on a machine that matched too. `hunt excuse` for the revoked one closed the hunt. `monitor excuse` ended the alarm while the new one was off.

**Cause.** A name stood for every entry that had ever had it.

**Fix.** Hunts and monitors both ask `Fleet::agents_to_excuse`. While a machine that has lost the name still counts, the excuse is for that one alone. A second excuse is then for the present one.

**Test.** `excusing_a_revoked_match_does_not_excuse_the_next_machine_of_its_name`.

**Cost.** The present machine cannot be excused before the revoked one. An excuse of a store still covers all that have been in it.
