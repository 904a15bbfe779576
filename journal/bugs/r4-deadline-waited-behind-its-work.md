# A reply's deadline waited behind the work that it bounds

**State:** fixed

**Found by** the audit of 0.2.1, on a machine with a load average over 250.

**How it showed.** Replies took 5.1 to 10 s. It repeats with five queriers pinned to one core and 300 questions a second: 1,135 of 2,400 replies came after 5 s, the last at 6.75 s.

**Cause.** One runtime read the requests, ran their handlers and fired their timers. It runs its tasks in turn, so when it was short of CPU, a request waited in that queue three times beyond its time: for its handshake, to be read, and for its timer.

**Fix.** Two threads accept connections, read requests, time them and write replies, and do nothing else. Two more shake hands. Handlers, and bodies that are made as they are sent, run on the old threads. A handler that has not begun by its deadline is dropped unrun.
A question that follows its connection's handshake at once has its 5 s from when the connection was accepted. What it may be served from is still dated by its own arrival, or it could miss a revocation.

| Five queriers on one core, which compilers shared. Single runs, with 4,000 hosts | Over 5 s, before | The latest | After | The latest |
|---|--:|--:|--:|--:|
| 2,400 questions in 8 s, on open connections | 1,046 | 7.18 s | 0 | 4.84 s |
| 800 streamed, each on a new connection, beside ten busy loops | 186 | 5.93 s | 2 | 5.92 s |

The second row is timed from before the client connects, and the client was starved too. From the request, the latest took 4.49 s. With a starved client, the first row's load had 106 replies read late, the last at 5.31 s. The new programs were built without optimisation for release, and the old ones with it.

**Cost.** Four more threads, and two more changes of thread for each request. A question on a new connection has one round trip less.

**Rejected.** The kernel can date what it receives, which would also count a freeze. But its dates are by the wall clock, so a step of that clock would refuse every question, and `TCP_INFO` needs unsafe code. Lowering the handlers' priority would starve them further beside other programs.

**What is left.** No program can reply while it gets no core. The last 0.2 s must cover the kernel's wait for one, and the way back.

**Test.** `a_request_whose_handler_gets_no_thread_is_refused_and_never_runs` and `a_slow_handshake_counts_against_a_question_that_waited_for_it_and_no_other`, in `crates/querier/src/http/punctual.rs`.
