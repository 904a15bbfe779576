# A million hosts

## The question

Does a fleet of 1,000,000 uneven hosts answer 120 different questions a minute, with 99.5% verified and a p99 of 3.5 s? If not, what limits it?

One machine of 32 cores cannot say. At 400,000 hosts a sweep costs it about 11 CPU-seconds, the idle fleet takes four cores, and it is two thirds busy at one sweep a second. Two and a half times the hosts need about 50 cores on average, and several times that while a sweep goes out. The simulator has no such limit, but does not run the sweeper's real thread, its sockets or the ledger, which are what a larger fleet should strain.
