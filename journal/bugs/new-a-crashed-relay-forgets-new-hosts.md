# A relay that crashes forgets the addresses of hosts that have just enrolled

**State:** fixed

**How it showed.** An audit killed every relay of nine stores, half a minute after their hosts had enrolled. The relays came back, and the hosts were heard only one by one, as their hellos came. After 2.3 s an answer still lacked 17 of 242, and was `suspect`.

**Cause.** A relay saved its view at most once a minute, and its hosts' addresses apart from that. It came back with a view from before the hosts had enrolled, and dropped the addresses of hosts that this view lacked. A new address could also wait 30 s to be saved.

**Fix.** The view is saved first whenever the addresses are. They are saved within 0.25 s of a hello that brings a new one.

**Test.** `a_relay_that_is_killed_reads_back_the_address_of_a_host_that_has_just_enrolled` in `crates/tallyproof/tests/fleet/bad_disks.rs`, and `a_relay_has_addresses_to_save_when_a_host_comes_or_moves_and_not_at_each_keepalive` in `crates/protocol/tests/fleet/replays.rs`.

**Cost.** While hosts enrol, their relays write each new version of the view, which is at most one a second.

**Checked.** Relays of 0.2.0 and new ones took over each other's files, in both directions, and every host was counted. By reading, hosts that keep moving cause at most four writes a second, as before, and a view is written only once. A disk that hangs holds only the latest copy of each file, on another thread.
