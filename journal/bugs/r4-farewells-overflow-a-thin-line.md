# The farewells of a large store overflowed its line

**State:** partly fixed

**Found by** `scripts/a-day` with `instant`, among 400,000 hosts at 300 questions a minute.

**How it showed.** 120,062 hosts stopped in one instant. Of those, 1,781 stayed unheard, and the lab took 141 s to give their notices over HTTPS. A real agent gives up after 3 s. Meanwhile 47 of 715 answers were `suspect`. Nearly all were counts of 0, since the silent hosts had matched earlier questions about the same fact, and any silent store does that.

**Cause.** Every host sent two copies at the same four moments. A line of 1 Mbit/s queues those for about 240 hosts, and was then idle until the next try. A save takes longer than the pause, so the hosts that had got through came first again. That run did not record which stores lost farewells, so this is from the arithmetic and the runs below.

**Fix.** In a store of over 200 seats, each try is one copy, at a moment within the pause that differs for each host and try.

**Measured.** All 37,981 running hosts of an uneven lab stopped together, with no questions, on three busy cores and seed 7. Before, 657 and 1,347 farewells were not acknowledged. After, 185 were not, in one run. It has not been run at full size.

**Cost.** Such a host's first try is up to 350 ms later. One that gets no reply has 1.25 s left for HTTPS, and not 1.6 s.

**Test.** `the_farewells_of_a_store_of_a_thousand_all_get_through_a_dsl_line` in `crates/protocol/tests/fleet/farewells.rs`.

**What is left.** Such a line carries about 3,000 datagrams in all the tries, so a store of thousands still loses some. And 141 s is far too long for 1,781 notices. Probably most farewells were saved but acknowledged too late, and the lab repeated them all over HTTPS. That was not confirmed.
