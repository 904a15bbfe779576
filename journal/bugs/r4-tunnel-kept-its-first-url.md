# A tunnel never followed its querier to a new URL

**State:** fixed

**Found by** a model testing tunnels.

**How it showed.** A querier got a new `url`. A host with no UDP checked in, but had no tunnel to it until its agent was restarted.

**Cause.** A tunnel that has been open is kept, so that relays cannot have it closed. It kept its URLs too, and counted as one of those that the host wants.

**Fix.** One that has closed is replaced once its querier's URLs have changed. Relays have no say in those.

**Test.** `a_tunnel_that_has_been_open_follows_its_querier_to_a_new_url`.

**Cost.** None.
