# A misspelt field of a request was left out unsaid

**State:** fixed

**Found by** a model checking a record of clients.

**How it showed.** A token was asked for with `max_uses` outside `limits`, and `expires_in` for `expires_in_s`. It was made with no limit and no expiry.

**Cause.** Six bodies with optional fields took unknown ones too. So `since` for `since_s` asked about another period, and `dryrun` really expired hosts.

**Fix.** Those of questions, named questions, tokens, their rotations, expiries and imports of stores refuse an unknown field by name. Bodies from agents and relays still take them, since those may be of a later release.

**Test.** `a_misspelt_field_is_refused_and_not_left_out`.
