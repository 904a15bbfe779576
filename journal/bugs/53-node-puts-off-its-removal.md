# 53. A node puts off its own revocation, and `relay remove` hangs during a rollout

**State:** fixed

**How it showed.** A host or relay that kept asking to move was still enrolled 20 s after the admin's command. While hosts enrolled, `relay remove` failed after two minutes although it had worked.

**Cause.** A node could have one pending edit, and the admin's lost to its own. Several commands waited for the newest version to be in force, which during a rollout it never is.

**Fix.** Removals have pending rows of their own, which are read first, as are the steps of a rotation. A revocation ends the key, whatever ID the host has by then, and an admin can name the key. Commands look for their own change in the version that is in force.

**Test.** `a_node_whose_move_is_waiting_is_taken_out_at_the_first_request`, which sends one request and so has no race to win, `a_host_that_keeps_changing_its_name_is_revoked_by_its_key` and `removing_a_relay_returns_while_hosts_keep_enrolling`, in `crates/tallyproof/tests/fleet/membership.rs`.

**Cost.** None.

**Checked.** A host kept moving between stores, and the leader was killed 0.3 s into `host revoke`. The command returned after 4 s, and the host stayed out.
