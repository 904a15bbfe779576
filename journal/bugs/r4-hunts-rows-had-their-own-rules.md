# A hunt's rows showed a sensitive fact, and had other rules of their own

**State:** fixed

**Found by** two models, testing how hosts are reached and the clients.

**How it showed.** `host facts` printed a sensitive fact whose key had a dot or another case, to an analyst who was refused it in a question. Looking for the hosts whose value is a list found none. CSV wrote -5 as `'-5`. And `ann@` could not stop a hunt that she had begun as `Ann@`.

**Cause.** Rows had their own matcher of marks, looked only among elements, and escaped every cell. Owners were compared as text.

**Fix.** Rows go by the matcher that questions use, `Question::path_below`. A list is also compared with the whole value, only text is escaped, and owners are compared by `Token::is`.

**Test.** `a_hunt_finds_a_whole_list_keeps_a_number_in_csv_and_hides_a_fact_however_its_key_is_spelled`, in `crates/tallyproof/tests/fleet/hunts.rs`. The owner's case has only the script that found it.

**Cost.** Looking for a list writes out each row's value.
