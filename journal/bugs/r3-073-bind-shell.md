# A connection whose listener had closed was recorded as outbound

**State:** fixed

**Found by** a model testing with published advisories.

**How it shows.** After `nc -l`, the inbound call was a no, and a call to the peer a yes.

**Cause.** The direction went by whether a listener was there at the first packet.

**Fix.** A probe notes each socket that is accepted. The listener decides only for those that are older than the recorder.

**Cost.** A map update for each accepted connection. It was not measured.

**Test.** `a_connection_is_inbound_though_its_listener_has_closed`, in `crates/recorder/tests/kernel/main.rs`.
