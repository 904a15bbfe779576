# Queriers that lost power together forgot where the hosts are

**State:** fixed

**Found by** a model that cut the power of all five queriers of 400,000 hosts, on seventeen machines.

**How it showed.** They served again in 10 s. For the next 70 s every count of about 11,000 was `incomplete`, 129 of 129 in one minute. The reason said that time had run out, though none had.

**Cause.** `paths.bin` was written and renamed with no sync, like a file that can be made again. It can be, but in 75 s, and only a querier that kept its own can shorten that. A large fleet's file is replaced every 41 s, so it was seldom safely on disk. This was found by reading, since that run's disks were not kept. Without the addresses, [an answer is not complete](r3-k09-hosts-with-no-direct-path-yet.md) if unheard hosts could raise it by 15%, and evidence had one reason for all that is not complete.

**Fix.** The file is synced. Where the addresses really are gone, as after a restore, an extension of the evidence says so, and the answer has the doubt `addresses_lost` and a true reason.

**Cost.** Two syncs for each write, which is at most every second, and every 41 s at 400,000 hosts.

**Elsewhere.** Relays do not sync their hosts' addresses either. That was left, since a store has three relays, their files seldom change, and hosts that get no sweep for 22 s say hello again.

**Tests.** `a_querier_syncs_the_hosts_addresses` reads a real querier's system calls, and `queriers_that_have_all_lost_the_hosts_addresses_verify_no_zero_that_lacks_a_host` checks the doubt. Both fail with the earlier program. No power has been cut since.
