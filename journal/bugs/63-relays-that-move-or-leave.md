# 63. Relays that move, or are removed, are lost or kept on

**State:** fixed

**How it showed.** A relay that was enrolled at another port went on listening on the old one. Agents kept a removed relay for as long as it ran. By reading, a moved store stayed unheard for a check-in period if its old relays went on passing questions.

**Cause.** Enrolment left an existing config alone. A removed relay answered hellos. Nothing that reached an agent said that its store had moved.

**Fix.** Enrolment changes the port of `listen_udp` if that was the registered port, and otherwise warns. A relay that the queriers will not take back answers no hellos. A signed sweep names the stores that have been moved and are unheard, and their agents check in.

**Test.** `a_relay_that_is_moved_to_another_port_listens_there_unless_its_port_is_forwarded` and `agents_replace_a_removed_relay_that_is_left_running` in `crates/tallyproof/tests/fleet/new_relays.rs`, and `agents_find_out_that_their_store_has_moved_from_the_sweeps_that_its_old_relays_pass_on` in `crates/protocol/tests/fleet/layers.rs`.

**Cost.** Up to 73 bytes in a sweep while a moved store is unheard. Earlier releases pass over them.

**Checked.** All three relays of a store were removed one after another and left running, and the leader was then killed. Every host was heard again within 6 s.
