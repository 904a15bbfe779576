# A narrow question is `verified` with a fifth of the fleet hidden

**State:** fixed

**Found by** a model auditing the promises, and one measuring at full size.

**How it showed.** Relays hid just over a fifth, and questions about one store were `verified`. Their counts were true.

**Cause.** A question stopped waiting for other stores once under a fifth of the fleet was silent. Hidden hosts that the path with no relay brought, or that were switched off, were not counted as silent.

**Fix.** It goes by what the relays brought, and also waits while they lack over 18% of the running hosts.

**Test.** The two `it_is_suspect_though_...` in `crates/protocol/tests/fleet/narrow_questions.rs`.

**Cost.** A narrow question waits for 82% of the running hosts. It is `suspect`, as a wide one is, when more than 18% have crashed.
