# Hosts that were back from an outage took up to 12.5 s to say so

**State:** fixed

**Found by** the audit. [The first entry](new-a-host-is-slow-to-return-after-a-rotation.md) has how it showed, and three earlier fixes.

**Cause.** Only a host's own hello can tell it of keys that it has missed before a question needs it. After about 20 s with no reply, it sent each relay three copies of a hello every 7.5 to 12.5 s. Copies in one instant guard against loss, but do nothing to find the end of an outage.

**Fix.** It sends each relay one copy every 2.25 to 3.75 s. With three relays that is a hello every second, and the first welcome hurries the others. A hello that meets a challenge still goes in three copies. Stores of over 512 seats still spread theirs over up to 10 s.

**Cost.** A tenth more bytes over a link that is down, and three times the wake-ups.

**Test.** `hosts_that_were_cut_off_during_a_rotation_are_heard_within_seconds_of_their_return`, unchanged, was expected to fail and now passes.

**Not shown on real programs.** In a lab of 3,000 hosts, eight stores were offline for 100 s. The first question after that heard them all, with and without the fix. The rotation that was begun meanwhile had not yet switched keys, so that was not the case that fails.
