# A feed's update fires a monitor on a host that a list rules out

**State:** fixed

**Found by** a model testing the clients. Keeping matches that are ruled out brought it.

**How it showed.** A monitor was `!(host in lists.exempt) && peer in lists.c2`. A host had matched, and was now exempt and off. A new version of `c2` landed during a check, and the monitor fired on a count of 0.

**Cause.** The check read its lists after the sweep. If one was gone it ruled nobody out. A no that came from a host's labels could then erase its match too.

**Fix.** A querier keeps the versions that its latest sweeps' scopes used. A check that still lacks one is refused, and asked again.

**Test.** `a_check_still_has_the_list_of_its_sweep_after_that_is_replaced` in `crates/published/src/lists/scope.rs`.

**Cost.** Up to 64 MiB of memory, only for lists that a question reads beside a label.
